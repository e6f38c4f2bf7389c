package dev.tidewater.core.worker.tenure;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Has a bin's first tenure after a rollback wait for a [Withdrawal] in each compacted sink. Bins that are ready
/// together share those. A later tenure may do the same, and then finds nothing.
final class Withdrawals implements AutoCloseable {
    private static final int RECORDS_PER_ITEM = 4;
    private static final long MOST_BYTES = 16 << 20;

    /// A tenure that is about to start.
    private static final class Wait {
        final Holding holding;
        final Ownership tenure;

        /// For each series, the ordinal of the first record that it will send.
        long @Nullable [] nexts;

        boolean isOver;

        Wait(Holding holding, Ownership tenure) {
            this.holding = holding;
            this.tenure = tenure;
        }

        boolean isOn() {
            return tenure.equals(holding.tenure()) && holding.ownership() == null;
        }
    }

    private final WriterContext context;
    private final LaneId lane;
    private final Stage stage;
    private final LaneLedger ledger;
    private final Consumer<Holding> loadAgain;
    private final IntConsumer onOver;
    private final List<Integer> compactedSinks;
    private final Map<Integer, Wait> waits = new TreeMap<>();

    /// Those that the running ones are for, by their bins' numbers in the stage.
    private final Map<Integer, Wait> served = new HashMap<>();

    private final List<Withdrawal> running = new ArrayList<>();

    Withdrawals(
            WriterContext context, LaneId lane, LaneLedger ledger, Consumer<Holding> loadAgain, IntConsumer onOver) {
        this.context = context;
        this.lane = lane;
        this.stage = context.layout().stage(lane.stage());
        this.ledger = ledger;
        this.loadAgain = loadAgain;
        this.onOver = onOver;
        List<Partition> sinks = stage.sinks(lane.index());
        this.compactedSinks = IntStream.range(0, sinks.size())
                .filter(sink -> context.layout()
                        .graph()
                        .wiring()
                        .compacts(sinks.get(sink).topic()))
                .boxed()
                .toList();
    }

    /// Whether a tenure may start. If not, `onOver` will hear of its bin.
    boolean allow(Holding holding, Ownership tenure) {
        Rollback rollback = ledger.rewinds().lastRollback();
        if (rollback == null
                || compactedSinks.stream()
                        .allMatch(sink -> rollback.doubted().get(sink).count() == 0)
                || ledger.hasBeenOwnedSince(rollback, holding.number)) {
            return true;
        }
        return waits.compute(
                        holding.number, (_, wait) -> wait != null && wait.isOn() ? wait : new Wait(holding, tenure))
                .isOver;
    }

    boolean isIdle() {
        return waits.isEmpty() && running.isEmpty();
    }

    /// It should see a copy that has just been loaded before that replays, and perhaps drops, any output.
    void count() {
        waits.values().removeIf(wait -> !wait.isOn());
        waits.values().stream().filter(wait -> wait.nexts == null).forEach(this::count);
    }

    /// A cut may lack what the checkpoint covers, which is all that the copy has produced and does not hold.
    private void count(Wait wait) {
        Holding.Copy copy = wait.holding.copy();
        Checkpoint current = ledger.status(wait.holding.number).current();
        if (copy == null || !SinkScan.hasPassed(copy, current, stage.kind() == Stage.Kind.EXCHANGE)) {
            return;
        }
        if (wait.holding.held.isCompleteFrom(current.offset())) {
            long[] held =
                    wait.holding.held.countFrom(current.offset(), stage.series().count());
            wait.nexts = IntStream.range(0, held.length)
                    .mapToLong(series -> Math.max(wait.tenure.sent(series), copy.bin.produced(series) - held[series]))
                    .toArray();
        } else {
            loadAgain.accept(wait.holding);
        }
    }

    /// Returns whether it got anywhere.
    boolean advance(int items) {
        if (running.isEmpty()) {
            begin();
        }
        if (running.isEmpty()) {
            return false;
        }
        if (!running.getFirst().isDone()) {
            return running.getFirst().advance(items * RECORDS_PER_ITEM);
        }
        running.removeFirst();
        if (running.isEmpty()) {
            served.values().forEach(wait -> {
                wait.isOver = true;
                onOver.accept(wait.holding.number);
            });
            served.clear();
        }
        return true;
    }

    private void begin() {
        waits.values().stream()
                .filter(wait -> wait.nexts != null && !wait.isOver)
                .forEach(wait -> served.put(stage.binNumber(lane.index(), wait.holding.number), wait));
        if (!served.isEmpty()) {
            compactedSinks.forEach(sink -> running.add(withdrawalIn(sink)));
        }
    }

    private Withdrawal withdrawalIn(int sink) {
        Partition partition = stage.sinks(lane.index()).get(sink);
        Map<Integer, OutputPosition> nexts = new HashMap<>();
        for (Wait wait : served.values()) {
            stage.series().in(sink).forEach(series -> {
                int number = stage.strandNumber(
                        lane.index(), wait.holding.number, stage.series().strand(series));
                long ordinal = requireNonNull(wait.nexts)[series];
                nexts.put(
                        number,
                        new OutputPosition(
                                stage.index(), number, wait.tenure.generation, ordinal, wait.tenure.timeMs(), 0));
            });
        }
        return new Withdrawal(
                context.log(),
                partition,
                OutputStart.of(context.layout(), lane, ledger, sink),
                hash -> stage.strandNumber(stage.laneOf(hash), stage.binOf(hash), stage.strandOf(hash)),
                requireNonNull(ledger.rewinds().lastRollback())
                        .doubted()
                        .get(sink)
                        .from(),
                nexts,
                number -> requireNonNull(served.get(stage.binNamedBy(number))).isOn(),
                MOST_BYTES);
    }

    @Override
    public void close() {
        running.forEach(Withdrawal::close);
    }
}
