package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.cluster.WriterThread;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Two workers get a backlog in each of 16 lanes, and each call takes long in simulated time.
@Tag("slow")
class SlowJobTest {
    private static final int LANES = 16;
    private static final int EVENTS = 1_600;

    /// Which calls are slow.
    enum Slow {
        EVENTS,
        /// Events that read a cell which is not in memory, so that those after them are rehearsed.
        COLD_EVENTS,
        TIMERS,
        LATER_STAGE
    }

    private final Scheduler scheduler = new Scheduler(null);

    private record SlowJob(Slow slow, Runnable call) implements Job {
        private static final ValueState<String> LAST = new ValueState<>("last", Codecs.strings());

        @Override
        public String name() {
            return "slow";
        }

        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings());
            if (slow == Slow.LATER_STAGE) {
                events = events.keyBy("again", value -> value, Codecs.strings(), Codecs.strings());
            }
            events.process("call", new KeyedFunction<String, String, String>() {
                        @Override
                        public List<State> states() {
                            return List.of(LAST);
                        }

                        @Override
                        public void onEvent(String value, Context<String, String> context) {
                            if (slow == Slow.TIMERS) {
                                context.setTimer(context.timeMs() + 1_000, 0);
                                return;
                            }
                            var _ = context.get(LAST);
                            context.put(LAST, value);
                            call.run();
                            context.emit(value);
                        }

                        @Override
                        public void onTimer(long tag, Context<String, String> context) {
                            call.run();
                            context.emit(context.key());
                        }
                    })
                    .sink("out", Codecs.strings());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "EVENTS, 50",
        "EVENTS, 150",
        "EVENTS, 1500",
        "EVENTS, 19000",
        "COLD_EVENTS, 150",
        "COLD_EVENTS, 5000",
        "TIMERS, 150",
        "TIMERS, 5000",
        "LATER_STAGE, 150",
        "LATER_STAGE, 5000"
    })
    void outputKeepsComingFromEveryLaneAndNobodyIsEvicted(Slow slow, long callMs) {
        Job job = new SlowJob(slow, () -> scheduler.spend(callMs * MS));
        Layout layout = new Layout(Flow.graphOf(job, Map.of()), new JobSpec(LANES, 32, LANES, 32, "secret", Map.of()));
        Setup setup = Setup.standard(2, 1).withColdShare(slow == Slow.COLD_EVENTS ? 0.3 : 0);
        World world = World.of(layout, setup, scheduler, new Dice(1));
        Cluster cluster = new Cluster(world);
        try {
            scheduler.runFor(20 * SECOND);
            List<WriterThread> writers = writersOf(cluster);
            send(world);
            List<SimPartition> sinks = List.copyOf(world.brokers().partitions("out"));

            // A worker has a part in at most all the lanes, so this leaves each of them several turns.
            long stepNs = Math.max(2 * SECOND, 4 * callMs * MS);
            for (long passedNs = 0; passedNs < 4 * LANES * callMs * MS; passedNs += stepNs) {
                long before = outputsIn(sinks);
                scheduler.runFor(stepNs);
                assertThat(outputsIn(sinks))
                        .as("outputs after %d s", (passedNs + stepNs) / SECOND)
                        .isGreaterThan(before);
            }
            assertThat(sinks).as("lanes").allMatch(sink -> sink.end() > 0);
            assertThat(writersOf(cluster)).as("writers").isEqualTo(writers);
        } finally {
            cluster.nodes().forEach(Node::kill);
        }
    }

    private static void send(World world) {
        for (int i = 0; i < EVENTS; i++) {
            byte[] key = ("k" + i).getBytes(UTF_8);
            int lane = world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            world.brokers().partition(new Partition("in", lane)).produce(new Stored.Payload(key, key, Map.of()));
        }
    }

    private static long outputsIn(List<SimPartition> sinks) {
        return sinks.stream().mapToLong(SimPartition::end).sum();
    }

    private static List<WriterThread> writersOf(Cluster cluster) {
        return cluster.workers().stream()
                .flatMap(worker -> worker.threads().stream())
                .toList();
    }
}
