package dev.tidewater.core.worker.combine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Total;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.output.OutputBudget;
import dev.tidewater.internal.graph.Combination;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Each of a lane's eight bins but the last has two values of the key `a`, and two of `b`, for a window that counts.
class CrowdTest {
    private static final int BINS = 8;

    private static final class Counting implements Job {
        @Override
        public String name() {
            return "counting";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .window("count", Windows.tumbling(Duration.ofMillis(10)), Aggregate.count())
                    .map(count -> count.value())
                    .sink("out", Codecs.longs());
        }
    }

    private final Layout layout =
            new Layout(Flow.graphOf(new Counting(), Map.of()), new JobSpec(1, BINS, 1, 1, "secret", Map.of()));
    private final int channel = layout.stage(0).channels().indexOf(new Channel.Exchange(1));
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, 1, new WorkerRig.Time());
    private final Outlet outlet = new Outlet(log, layout, new LaneId(0, 0), _ -> true);
    private final OutputBudget budget = new OutputBudget(1 << 20);
    private final Crowd crowd = gather();

    @Test
    void wholeBinsMakeOneBlockWhoseFirstTotalHasTheirPositions() {
        closeWithout();
        sendAll();

        assertThat(sent()).containsExactly("a 0-7: 14", "b 0-7: 14");
        assertThat(records())
                .map(CrowdTest::ordinalsIn)
                .containsExactly(List.of(3L, 3L, 3L, 3L, 3L, 3L, 3L), List.of());
    }

    @Test
    void aBinThatIsNotWholeLeavesTheWidestBlocksAroundIt() {
        closeWithout(1);
        sendAll();

        assertThat(sent())
                .containsExactly(
                        "a 0-0: 2", "b 0-0: 2", "a", "b", "a", "b", "a 2-3: 4", "b 2-3: 4", "a 4-7: 6", "b 4-7: 6");
    }

    @Test
    void aBinThatIsReleasedFromABlockUnderWayIsSentAtOnceAndNamedNoMore() {
        closeWithout();
        while (sent().isEmpty()) {
            crowd.step();
        }
        crowd.flush(BinSet.of(6));
        assertThat(sent()).containsExactly("a 0-7: 14", "a", "b", "a", "b");

        sendAll();
        assertThat(sent().stream().skip(5)).containsExactly("a 0-3: 8", "b 0-3: 8", "a 4-5: 4", "b 4-5: 4");
    }

    @Test
    void soIsOneThatHadNothingToSend() {
        closeWithout();
        crowd.step();
        crowd.flush(BinSet.of(7));
        sendAll();

        assertThat(sent()).filteredOn(text -> text.startsWith("a")).containsExactly("a 0-3: 8", "a 4-5: 4", "a 6-6: 2");
    }

    @Test
    void aBarrierPassesOnlyOnceTheTotalsAreAcknowledged() {
        AckBarrier barrier = outlet.barrier(channel, Long.MAX_VALUE);
        crowd.holdUp(barrier);
        assertThat(barrier.hasPassed()).isFalse();

        log.cutOff();
        closeWithout();
        sendAll();
        assertThat(barrier.hasPassed()).isFalse();

        log.heal();
        assertThat(barrier.hasPassed()).isTrue();
    }

    private Crowd gather() {
        Combination combination =
                requireNonNull(Combination.at(layout.graph(), layout.stage(1).root()));
        Recipe recipe = new Recipe(1, combination, layout.graph().loader());
        Crowd gathered = new Crowd(channel, 5, recipe, Block.ofLane(layout.stage(0), 0), outlet, budget);
        ByteWriter value = new ByteWriter();
        ExchangeValue.writeHead(
                value, ExchangeValue.SINGLE, 5, Slice.of("a cause of thirty bytes or so".getBytes(UTF_8)));
        Output output = new Output();
        output.channel = channel;
        output.timeMs = 5;
        output.value.set(value);
        for (int i = 0; i < 4 * (BINS - 1); i++) {
            output.ordinal = i % 4;
            output.key.set("ab".getBytes(UTF_8), i % 2, 1);
            gathered.add(i / 4, 1, output);
        }
        return gathered;
    }

    private void closeWithout(int... bins) {
        BitSet whole = new BitSet();
        whole.set(0, BINS);
        IntStream.of(bins).forEach(whole::clear);
        IntStream.range(0, whole.length()).forEach(bin -> crowd.judgeNext(whole.get(bin)));
    }

    private void sendAll() {
        assertThat(budget.usedBytes()).isPositive();
        while (crowd.step()) {
            // Each step handles one record.
        }
        assertThat(budget.usedBytes()).isZero();
    }

    private List<? extends LogRecord> records() {
        return topics.of(layout.stage(1).partition(0));
    }

    private List<String> sent() {
        return records().stream().map(CrowdTest::describe).toList();
    }

    private static String describe(LogRecord record) {
        String key = new String(record.key().toArray(), UTF_8);
        ExchangeValue value = new ExchangeValue().read(record.value());
        if (!Block.isIn(value.cause)) {
            return key;
        }
        Block block = Block.read(value.cause);
        long count = Codecs.decode(
                Codecs.longs(), Total.read(value.content).windows().get(0L));
        return "%s %d-%d: %d".formatted(key, block.first(), block.end() - 1, count);
    }

    private static List<Long> ordinalsIn(LogRecord record) {
        List<Long> ordinals = new ArrayList<>();
        OutputPosition.forEachIn(
                requireNonNull(record.header(OutputPosition.HEADER.getBytes(UTF_8))),
                position -> ordinals.add(position.ordinal()));
        return ordinals;
    }
}
