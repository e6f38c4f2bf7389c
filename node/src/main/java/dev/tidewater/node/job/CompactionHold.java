package dev.tidewater.node.job;

import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a compacted sink's lag long enough. While a loss is open it is endless, since abandoned output would otherwise
/// have Kafka remove the values that its keys are to get again.
///
/// @param least the shortest lag that a sink may have
public record CompactionHold(CheckpointStore store, Duration least, BiConsumer<String, Duration> setLag) {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionHold.class);
    private static final Duration ENDLESS = Duration.ofDays(36_500);
    private static final String FOLDER = "amendments";

    private record Held(long sinceMs, long formerLagMs) {}

    /// The last lag that was seen, and how far Kafka may have compacted under shorter ones.
    private record Past(long lagMs, long compactedToMs) {}

    /// Returns the time after which Kafka has compacted none of the sink's records. It blocks.
    ///
    /// @param lag the one that the sink has
    public long heed(String sink, Duration lag, boolean isNeeded, long nowMs) throws IOException {
        String file = heldFile(sink);
        boolean isHeld = isOn(lag);
        Held held = isHeld
                ? PackedJson.find(store, FOLDER, file, Held.class).orElse(new Held(nowMs, least.toMillis()))
                : new Held(nowMs, lag.toMillis());
        if (isNeeded && !isHeld) {
            PackedJson.put(store, FOLDER, file, held);
        }
        Duration wanted = isNeeded ? ENDLESS : Duration.ofMillis(Math.max(held.formerLagMs(), least.toMillis()));
        if (!wanted.equals(lag)) {
            setLag.accept(sink, wanted);
            LOG.info("The min.compaction.lag.ms of {} was {}, and is now {}", sink, lag.toMillis(), wanted.toMillis());
        }
        try {
            return Math.max(held.sinceMs() - held.formerLagMs(), compactedBefore(sink, held, nowMs));
        } catch (IOException e) {
            LOG.warn("All of {} counts as compacted until the store tells its former lags: {}", sink, e.toString());
            return nowMs;
        }
    }

    /// A shorter lag may have held until just now. The result never lies ahead, even after time has been set back.
    private long compactedBefore(String sink, Held held, long nowMs) throws IOException {
        String file = "lag-" + sink + ".1";
        Past past = PackedJson.find(store, FOLDER, file, Past.class).orElse(null);
        long toMs = past == null ? Long.MIN_VALUE : Math.min(past.compactedToMs(), nowMs);
        if (past != null && past.lagMs() < held.formerLagMs()) {
            toMs = Math.max(toMs, held.sinceMs() - past.lagMs());
        }
        Past present = new Past(held.formerLagMs(), toMs);
        if (!present.equals(past)) {
            PackedJson.put(store, FOLDER, file, present);
        }
        return toMs;
    }

    private static String heldFile(String sink) {
        return "compaction-" + sink + ".1";
    }

    /// Lets the job of another store end a hold that this store's job has begun.
    static void handOver(String sink, CheckpointStore from, CheckpointStore to) throws IOException {
        Optional<Held> held = PackedJson.find(from, FOLDER, heldFile(sink), Held.class);
        if (held.isPresent()) {
            PackedJson.put(to, FOLDER, heldFile(sink), held.get());
        }
    }

    public static boolean isOn(Duration lag) {
        return lag.equals(ENDLESS);
    }
}
