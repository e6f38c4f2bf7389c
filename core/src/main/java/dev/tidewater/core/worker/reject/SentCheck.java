package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds whether anything has left a bin that counts on a [Suspect] having succeeded. If so it cannot be rejected.
final class SentCheck implements AutoCloseable {
    enum Answer {
        NOT_SENT,
        SENT,
        NOT_KNOWN_YET
    }

    private final WriterContext context;
    private final LaneId home;
    private final Stage stage;
    private final LaneLedger ledger;
    private final BinRunner runner;
    private final Map<Suspect, List<ExchangeScan>> scans = new LinkedHashMap<>();
    /// For each lane of an exchange, the last one that found nothing.
    private final Map<LaneId, ExchangeScan> latestScans = new HashMap<>();

    /// When the lane's latest tenure began or had its open senders settled, by the log's clock, or some time after
    /// that.
    private long successionMs;

    /// Null until a suspect has needed it.
    private @Nullable DoubtedCounts doubted;

    SentCheck(WriterContext context, LaneId lane, LaneLedger ledger, BinRunner runner) {
        this.context = context;
        this.home = lane;
        this.stage = context.layout().stage(lane.stage());
        this.ledger = ledger;
        this.runner = runner;
    }

    /// Notes that earlier owners may have sent until this time.
    void onSuccession(long timeMs) {
        successionMs = Math.max(successionMs, timeMs);
    }

    /// Asks for a bin whose copy stands at the suspect, in a tenure that has started.
    Answer ask(Suspect suspect, Holding holding, Holding.Copy copy, Ownership ownership) {
        long timeMs = suspect.id.timeMs();
        countDoubted(timeMs);
        // Events may have passed a source's timer, but only with output that no timer has a part in.
        boolean isPassable = suspect.isTimer() && stage.kind() == Stage.Kind.SOURCE && !copy.cursor.keepsEvents();
        int[] channels = allChannels()
                .filter(channel -> !isPassable || runner.isTimedAt(channel, timeMs))
                .toArray();
        if (copy.cursor.position() < holding.checkpointOffset()
                || (isPassable && timeMs <= ledger.status(suspect.bin).current().timeMs())
                || timeMs < holding.reachedMs()
                || ledger.hedges().countOn(suspect.bin, timeMs, suspect.isEvent())
                || wasAnsweredByFormerLayout(timeMs)
                || (ledger.saving() != null && ledger.saving().countsOn(suspect.bin, timeMs))
                || (!isPassable && timeMs < ownership.reportedMs())
                || timeMs
                        < (isPassable || stage.strands() > 1
                                ? ledger.firedMs(suspect.bin)
                                : ledger.lastCut(suspect.bin).timeMs())
                || isBehind(suspect, copy.bin, ownership, IntStream.of(channels))) {
            return Answer.SENT;
        }
        // An event of the timer's own key runs it first, so all that follows that event counts on it. Other events pass
        // it here as they did before, and so it has run if the copy then stays behind what was sent.
        boolean mayHaveRunEarly = isPassable && runner.mayEventsNeed(suspect);
        if (mayHaveRunEarly
                && (isBehind(suspect, copy.bin, ownership, allChannels()) || ownership.reportedMs() > copy.timeMs())) {
            copy.cursor.letEventsPass();
            return Answer.SENT;
        }
        Rollback last = ledger.rewinds().lastRollback();
        if (last != null && last.standing() != null && last.standing().mayHaveAnswered(suspect.id)) {
            return Answer.SENT;
        }
        if (ownership.exchanges() == Ownership.Exchanges.UNKNOWN || (doubted != null && !doubted.isOver())) {
            return Answer.NOT_KNOWN_YET;
        }
        if (timeMs > successionMs + Log.SKEW_MS) {
            return Answer.NOT_SENT;
        }
        List<ExchangeScan> own = scans.computeIfAbsent(suspect, _ -> open(suspect, channels, mayHaveRunEarly));
        if (own.stream().anyMatch(ExchangeScan::isPassed)) {
            return Answer.SENT;
        }
        if (mayHaveRunEarly && own.stream().anyMatch(scan -> scan.frontierMs() > copy.timeMs())) {
            copy.cursor.letEventsPass();
            return Answer.SENT;
        }
        return own.stream().allMatch(ExchangeScan::isOver) ? Answer.NOT_SENT : Answer.NOT_KNOWN_YET;
    }

    private void countDoubted(long timeMs) {
        Rollback last = ledger.rewinds().lastRollback();
        if (doubted != null && (last == null || last.number() != doubted.rollback)) {
            doubted.close();
            doubted = null;
        }
        if (doubted == null && last != null && last.standing() != null && timeMs <= last.doubtedThroughMs()) {
            doubted = new DoubtedCounts(context, home, ledger, last, last.standing());
        }
    }

    private boolean wasAnsweredByFormerLayout(long timeMs) {
        Takeover takeover = ledger.takeover();
        return takeover != null && !stage.isAdded() && timeMs < takeover.timeMs(stage.index());
    }

    private IntStream allChannels() {
        return IntStream.range(0, stage.channels().size());
    }

    /// Whether the copy has yet to produce a record that was sent, or that the takeover's scan found in an exchange.
    /// Other strands may have passed the suspect, and none of their own records counts on it.
    private boolean isBehind(Suspect suspect, Bin bin, Ownership ownership, IntStream channels) {
        int strand = stage.strandOf(suspect.keyHash());
        return channels.map(channel -> stage.series().of(channel, strand))
                .anyMatch(series -> !ownership.hasReplayed(bin, series)
                        || (doubted != null && doubted.isAheadOf(suspect.bin, bin, series))
                        || ledger.lastCut(suspect.bin).witnesses().stream()
                                .anyMatch(witness ->
                                        witness.channel() == series && witness.count() > bin.produced(series)));
    }

    private List<ExchangeScan> open(Suspect suspect, int[] channels, boolean mayHaveRunEarly) {
        List<ExchangeScan> opened = new ArrayList<>();
        for (int channel : mayHaveRunEarly ? allChannels().toArray() : channels) {
            if (stage.channels().get(channel) instanceof Channel.Exchange(int to)) {
                boolean isPassable = Arrays.binarySearch(channels, channel) < 0;
                for (int index = 0; index < context.layout().stage(to).lanes(); index++) {
                    LaneId lane = new LaneId(to, index);
                    ExchangeScan latest = latestScans.get(lane);
                    if (latest == null || !latest.clears(suspect, successionMs)) {
                        opened.add(new ExchangeScan(
                                context, lane, home, ledger.rewinds(), suspect, successionMs, isPassable));
                    }
                }
            }
        }
        return opened;
    }

    /// Reads on, and returns whether it got anywhere.
    boolean advance() {
        boolean worked = doubted != null && doubted.advance();
        for (List<ExchangeScan> own : scans.values()) {
            for (ExchangeScan scan : own) {
                if (scan.advance()) {
                    worked = true;
                    if (scan.isOver() && !scan.isPassed()) {
                        latestScans.put(scan.lane, scan);
                    }
                }
            }
        }
        return worked;
    }

    void forget(Suspect suspect) {
        List<ExchangeScan> own = scans.remove(suspect);
        if (own != null) {
            own.forEach(ExchangeScan::close);
        }
    }

    @Override
    public void close() {
        List.copyOf(scans.keySet()).forEach(this::forget);
        if (doubted != null) {
            doubted.close();
        }
    }
}
