package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/// A cluster whose job adds, for each event, the sum of a shared table to a total of the event's key. The scene works
/// out the right totals from the two topics and the manual's rule alone.
final class TableScene implements AutoCloseable {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final Codec<Long> NUMBER = Codecs.longs();

    private record Adding(TableView<Long> sum) implements KeyedFunction<String, Long, Long> {
        private static final ValueState<Long> TOTAL = new ValueState<>("total", NUMBER);

        @Override
        public List<State> states() {
            return List.of(TOTAL);
        }

        @Override
        public void onEvent(Long value, Context<String, Long> context) {
            long total = requireNonNullElse(context.get(TOTAL), 0L) + context.get(sum);
            context.put(TOTAL, total);
            context.emit(total);
        }
    }

    private record Summing(String name, AtomicInteger sums) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            TableView<Long> sum = flow.sharedTable("prices", TEXT, NUMBER).derive(rows -> {
                sums.incrementAndGet();
                return sumOf(rows);
            });
            flow.source("in", TEXT, NUMBER, Partitioning.JAVA)
                    .process("add", new Adding(sum))
                    .sink("out", NUMBER);
        }
    }

    /// How often the job has computed its view.
    final AtomicInteger sums = new AtomicInteger();

    final World world;
    final Cluster cluster;
    final SimPartition prices;
    final SimPartition tableLog;
    private final SimPartition in;
    private final SimPartition out;
    private long sent;

    TableScene(Setup setup) {
        Layout layout = new Layout(
                Flow.graphOf(new Summing("job", sums), Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        world = World.of(layout, setup, new Scheduler(null), new Dice(1));
        prices = world.brokers().partition(new Partition("prices", 0));
        in = world.brokers().partition(new Partition("in", 0));
        out = world.brokers().partition(new Partition("out", 0));
        tableLog = world.brokers().partition(layout.tableLog());
        produce(prices, "first", 1_000_000);
        cluster = new Cluster(world);
        send();
        pass(3);
    }

    private static long sumOf(Map<String, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    static void produce(SimPartition partition, String key, long value) {
        partition.produce(new Stored.Payload(Codecs.encode(TEXT, key), Codecs.encode(NUMBER, value), Map.of()));
    }

    private void send() {
        produce(in, "k" + sent++ % 7, 0);
    }

    /// Sends five events and one change in each second.
    void sendFor(int seconds) {
        for (int i = 0; i < 5 * seconds; i++) {
            if (i % 5 == 0) {
                produce(prices, "p" + sent % 3, sent);
            }
            send();
            world.scheduler().runFor(200 * MS);
        }
    }

    void pass(int seconds) {
        world.scheduler().runFor(seconds * SECOND);
    }

    List<Long> totals() {
        return out.records().stream().map(TableScene::valueOf).toList();
    }

    long unanswered() {
        return sent - out.records().size();
    }

    Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    List<String> problems() {
        return leader().status().problems();
    }

    /// The first record was there before the job, and each other one counts from five seconds on.
    long sumByTopicAt(long timeMs) {
        Map<String, Long> rows = new HashMap<>();
        prices.records().stream()
                .filter(record -> record.offset() == 0 || record.timestampMs() + 5_000 <= timeMs / 1_000 * 1_000)
                .forEach(record -> rows.put(keyOf(record), valueOf(record)));
        return sumOf(rows);
    }

    /// Demands that each event has one answer that stands, which has added the right sum for its time.
    void assertRight() {
        assertRightFrom(0);
    }

    /// The same, but any sum will do for the events before a time.
    void assertRightFrom(long fromMs) {
        pass(20);
        Standing standing = leader().losses().isEmpty() ? null : new Standing(leader().outputCounts(), world.brokers());
        List<Stored> answers = out.records().stream()
                .filter(record ->
                        standing == null || standing.of(out.name(), record.offset()) == Standing.Verdict.STANDS)
                .sorted(Comparator.comparingLong(record -> positionOf(record).ordinal()))
                .toList();
        assertThat(answers.size()).isEqualTo(sent);
        Map<String, Long> totals = new HashMap<>();
        for (Stored answer : answers) {
            long added = valueOf(answer) - requireNonNullElse(totals.put(keyOf(answer), valueOf(answer)), 0L);
            long timeMs = positionOf(answer).timeMs();
            if (timeMs >= fromMs) {
                assertThat(added).as("at %d", timeMs).isEqualTo(sumByTopicAt(timeMs));
            }
        }
    }

    private static OutputPosition positionOf(Stored record) {
        return OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER)));
    }

    private static String keyOf(Stored record) {
        return Codecs.decode(TEXT, requireNonNull(record.payload().key()));
    }

    private static long valueOf(Stored record) {
        return Codecs.decode(NUMBER, requireNonNull(record.payload().value()));
    }

    @Override
    public void close() {
        cluster.nodes().forEach(Node::kill);
    }
}
