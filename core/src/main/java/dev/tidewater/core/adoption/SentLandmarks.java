package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.RewoundException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.AdoptedSink;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Keeps [CopyPosition#sent]. A log watches its own appends for losses, so this looks only for the landmarks of earlier
/// holders: before each is replaced, which would hide its loss for good, and otherwise now and then.
final class SentLandmarks {
    private static final long LOOK_MS = 20_000;

    private final Log log;
    private final AdoptedSink sink;
    private final Map<Integer, Landmark> latest;
    private final Set<Integer> inherited;
    private @Nullable Map<Sighting, CompletableFuture<Boolean>> losses;
    private @Nullable Long lookedMs;

    SentLandmarks(Log log, AdoptedSink sink, Map<Integer, Landmark> recovered) {
        this.log = log;
        this.sink = sink;
        this.latest = new TreeMap<>(recovered);
        this.inherited = new TreeSet<>(recovered.keySet());
    }

    /// The landmarks once the copies to some partitions have been acknowledged. It is null until they are known.
    ///
    /// @throws RewoundException if earlier copies are lost
    @Nullable
    Map<Integer, Landmark> renew(Appender[] targets, BitSet written, long nowMs) {
        losses = losses == null ? lookFor(written, nowMs) : losses;
        if (!Answers.haveCome(losses.values())) {
            return null;
        }
        losses.forEach((sighting, isLost) -> {
            if (isLost.resultNow()) {
                throw new RewoundException(sighting);
            }
        });
        losses = null;
        written.stream()
                .forEach(index -> targets[index].lastAcknowledged().ifPresent(own -> {
                    latest.put(index, own);
                    inherited.remove(index);
                }));
        return new TreeMap<>(latest);
    }

    private Map<Sighting, CompletableFuture<Boolean>> lookFor(BitSet written, long nowMs) {
        boolean looksForAll = lookedMs == null || nowMs - lookedMs >= LOOK_MS;
        if (looksForAll) {
            lookedMs = nowMs;
        }
        Map<Sighting, CompletableFuture<Boolean>> asked = new LinkedHashMap<>();
        latest.forEach((index, landmark) -> {
            if (inherited.contains(index) && (looksForAll || written.get(index))) {
                Sighting sighting = new Sighting(new Partition(sink.topic(), index), landmark);
                asked.put(sighting, log.landmarks().isLost(sighting));
            }
        });
        return asked;
    }
}
