package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.StandingOutput;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Stretch;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.context.WriterContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Counts each bin's [StandingOutput] in a lane's sinks, which no cut does.
final class DoubtedCounts implements AutoCloseable {
    private final class Sink {
        /// As [StandingOutput#lost] has them.
        final Map<Integer, Long> counts;

        final OutputStart own;
        final @Nullable Stretch doubted;

        Sink(int index, LaneLedger ledger, Offsets offsets) {
            this.counts = new HashMap<>(standing.lostIn(index));
            this.own = OutputStart.of(context.layout(), lane, ledger, index);
            this.doubted = offsets.count() > 0
                    ? new Stretch(context.log(), stage.sinks(lane.index()).get(index), offsets)
                    : null;
        }

        void note(LogRecord record) {
            OutputPosition at = OutputPosition.of(record);
            if (at != null
                    && at.stage() == lane.stage()
                    && at.generation() > standing.afterGeneration()
                    && own.includes(record.offset(), at)) {
                counts.merge(at.bin() - stage.binNumber(lane.index(), 0), at.ordinal() + 1, Math::max);
            }
        }
    }

    final int rollback;
    private final WriterContext context;
    private final LaneId lane;
    private final Stage stage;
    private final StandingOutput standing;
    private final List<Sink> sinks;

    DoubtedCounts(WriterContext context, LaneId lane, LaneLedger ledger, Rollback last, StandingOutput standing) {
        this.rollback = last.number();
        this.context = context;
        this.lane = lane;
        this.stage = context.layout().stage(lane.stage());
        this.standing = standing;
        this.sinks = IntStream.range(0, last.doubted().size())
                .mapToObj(index -> new Sink(index, ledger, last.doubted().get(index)))
                .toList();
    }

    /// Reads a slice, and returns whether it got anywhere.
    boolean advance() {
        try {
            return sinks.stream()
                    .anyMatch(sink -> sink.doubted != null
                            && !sink.doubted.isDone()
                            && sink.doubted.read(context.settings().sliceItems(), sink::note));
        } catch (LogGapException _) {
            return false; // That is another loss, which halts the lane.
        }
    }

    boolean isOver() {
        return sinks.stream().allMatch(sink -> sink.doubted == null || sink.doubted.isDone());
    }

    /// Whether a copy has yet to produce one of the records that are known so far.
    boolean isAheadOf(int bin, Bin copy, int series) {
        int channel = stage.series().channel(series);
        int number = stage.strandNumber(0, bin, stage.series().strand(series));
        return channel < sinks.size() && sinks.get(channel).counts.getOrDefault(number, 0L) > copy.produced(series);
    }

    @Override
    public void close() {
        for (Sink sink : sinks) {
            if (sink.doubted != null) {
                sink.doubted.close();
            }
        }
    }
}
