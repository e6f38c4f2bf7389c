package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Finds the output that a [Rollback] doubts, and that a stopped lane's replay has not passed. The next owners compare
/// their output with it, and would send again whatever had been deleted.
///
/// @param await runs the log until a condition holds
public record UnreplayedOutput(
        Log log, Consumer<BooleanSupplier> await, Layout layout, LaneId lane, LaneLedger ledger) {
    /// The sinks that hold some. It blocks.
    public List<Partition> sinks() {
        Stage stage = layout.stage(lane.stage());
        Rollback last = ledger.rewinds().lastRollback();
        if (last == null
                || stage.kind() == Stage.Kind.BRIDGE
                || ledger.all().stream().allMatch(bin -> reachedMs(bin) > last.doubtedThroughMs())) {
            return List.of();
        }
        List<Partition> sinks = stage.sinks(lane.index());
        return IntStream.range(0, sinks.size())
                .filter(sink -> holdsSome(
                        sinks.get(sink),
                        OutputStart.of(layout, lane, ledger, sink),
                        last.doubted().get(sink)))
                .mapToObj(sinks::get)
                .toList();
    }

    private boolean holdsSome(Partition sink, OutputStart own, Offsets doubted) {
        try (LogReader reader = log.read(sink, doubted.from(), Log.Isolation.REPLICATED)) {
            while (true) {
                await.accept(() -> reader.peek() != null || reader.position() >= doubted.to());
                LogRecord record = reader.peek();
                if (record == null || record.offset() >= doubted.to()) {
                    return false;
                }
                if (isUnreplayed(record, own)) {
                    return true;
                }
                reader.advance();
            }
        } catch (TrimmedException e) {
            return e.start() < doubted.to() && holdsSome(sink, own, new Offsets(e.start(), doubted.to()));
        }
    }

    private boolean isUnreplayed(LogRecord record, OutputStart own) {
        Stage stage = layout.stage(lane.stage());
        OutputPosition at = OutputPosition.of(record);
        if (at == null || at.stage() != stage.index() || !own.includes(record.offset(), at)) {
            return false;
        }
        int bin = stage.binNamedBy(at.bin(), lane.index());
        return bin >= 0 && bin < stage.binsPerLane() && at.timeMs() >= reachedMs(bin);
    }

    /// The bin's next output has no earlier time.
    private long reachedMs(int bin) {
        Mark.Place marked = ledger.counts().place(bin);
        return Math.max(ledger.status(bin).current().timeMs(), marked == null ? 0 : marked.reachedMs());
    }
}
