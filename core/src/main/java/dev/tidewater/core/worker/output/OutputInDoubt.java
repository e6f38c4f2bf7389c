package dev.tidewater.core.worker.output;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a replay from sending again what one sink got before a rollback. No cut counts those records, since some may
/// come from input that is gone, or follow a gap.
///
/// Of a bin's records with one ordinal, only the last can stand. So an output is sent unless that record equals it, and
/// lies behind all earlier output of its key. The sink shows both, so an owner needs nothing from the one before it.
/// Output waits here, in order, while the sink is being read.
final class OutputInDoubt implements ChannelWrapper, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutputInDoubt.class);

    /// Where the records go that the sink lacks.
    interface Sender {
        void send(int bin, int generation, Output output);
    }

    private sealed interface Waiting {}

    private record Unsent(int bin, int generation, Output output) implements Waiting {}

    private record Behind(AckBarrier barrier) implements Waiting {}

    private final Partition sink;
    private final Stage stage;
    private final int lane;
    private final long throughMs;
    private final SinkPrints prints;
    private final ResentKeys resent;
    private final Sender sender;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    /// The bins that the log has named.
    private final BitSet logged = new BitSet();

    /// @param begun gives the generation of a bin's tenure that has begun, or 0
    OutputInDoubt(
            Log log,
            Stage stage,
            int lane,
            int channel,
            OutputStart own,
            Rollback rollback,
            IntUnaryOperator begun,
            Sender sender) {
        this.sink = stage.sinks(lane).get(channel);
        this.stage = stage;
        this.lane = lane;
        this.throughMs = rollback.doubtedThroughMs();
        this.prints =
                new SinkPrints(log, sink, stage.index(), own, rollback.doubted().get(channel));
        this.resent = new ResentKeys(
                log, sink, rollback.doubted().get(channel).to(), this::binOf, stage.binsPerLane(), begun);
        this.sender = sender;
    }

    private int binOf(LogRecord record) {
        OutputPosition at = prints.positionOf(record);
        return at == null ? -1 : stage.binNamedBy(at.bin(), lane);
    }

    @Override
    public void offer(int bin, int generation, Output output) {
        if (isWaiting() || !settle(bin, generation, output)) {
            waiting.add(new Unsent(bin, generation, copyOf(output)));
        }
    }

    /// Sends or drops an output. Returns false if it cannot tell yet.
    private boolean settle(int bin, int generation, Output output) {
        int number = stage.strandNumber(lane, bin, stage.series().strand(output.strandSeries));
        SinkPrints.Match match = output.timeMs > throughMs ? SinkPrints.Match.NONE : prints.match(number, output);
        if (match == SinkPrints.Match.OTHER && !logged.get(bin)) {
            logged.set(bin);
            LOG.warn(
                    "Bin {} replaces output in {}, first at ordinal {}, in generation {}",
                    number,
                    sink,
                    output.ordinal,
                    generation);
        }
        boolean isThere = match == SinkPrints.Match.EQUAL && !resent.mayHold(bin, output.key);
        if (match == SinkPrints.Match.UNREAD || (isThere && !resent.catchUp(bin, generation))) {
            return false;
        }
        if (!isThere) {
            resent.add(bin, output.key);
            sender.send(bin, generation, output);
        }
        return true;
    }

    private static Output copyOf(Output output) {
        ByteWriter bytes = new ByteWriter();
        output.write(bytes);
        Output copy = new Output();
        copy.read(new ByteReader().reset(Slice.of(bytes.toArray())));
        return copy;
    }

    @Override
    public void holdUp(AckBarrier barrier) {
        if (isWaiting()) {
            barrier.awaitMore();
            waiting.add(new Behind(barrier));
        }
    }

    @Override
    public boolean isFull() {
        return isWaiting();
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    /// Reads up to so many of the sink's records, and returns whether it got anywhere.
    boolean advance(int records) {
        boolean worked;
        try {
            worked = prints.read(records) || resent.read(records);
        } catch (LogGapException _) {
            return false; // That is another loss, which halts the lane.
        }
        while (isWaiting()) {
            switch (waiting.getFirst()) {
                case Behind(AckBarrier barrier) -> barrier.onAppended();
                case Unsent(int bin, int generation, Output output) -> {
                    if (!settle(bin, generation, output)) {
                        return worked;
                    }
                }
            }
            waiting.removeFirst();
        }
        return worked;
    }

    /// Whether bins that have sent all their output before a time have no more use for it.
    boolean isOverAt(long timeMs) {
        return timeMs > throughMs && !isWaiting();
    }

    @Override
    public void close() {
        prints.close();
        resent.close();
    }
}
