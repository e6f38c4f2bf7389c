package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.EPOCH_MS;
import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.fleet.Golden;
import dev.tidewater.sim.Simulation.Tally;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.workload.Workload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.testkit.Input;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The fleet job's golden vectors, through the production workers and coordinators.
@Tag("slow")
class GoldenTest {
    private static final long DURATION_NS = 8 * SECOND;
    private static final long SPAN_NS = (Golden.input(0).getLast().timestampMs() - EPOCH_MS + 100) * MS;
    private static final List<Fault> FAULTS =
            List.of(Fault.CRASH, Fault.CRASH_AND_LOSE_DISK, Fault.PAUSE, Fault.ZOMBIE, Fault.BAD_NETWORK);

    /// The golden input, spread over the run. If `exact`, it is all in the log from the start and is committed bit
    /// by bit, so every offset is kept. Otherwise the engine's own records land in between, and may shift some.
    /// From the sixth rules on, each record then has to come at its stamp's time.
    private record GoldenInput(Layout layout, boolean exact) implements Workload {
        @Override
        public void feed(World world, long durationNs) {
            boolean isFifth = layout.spec().format() == Formats.FIFTH;
            ObjLongConsumer<SimPartition> onStamp =
                    isFifth ? freezeBrokersClocks(world) : keepClocksAtInput(world, durationNs);
            for (int index = 0; index < Golden.LANES; index++) {
                SimPartition lane = world.input(new LaneId(0, index));
                // The engine's own records must not move the lane's time.
                lane.setClock(_ -> EPOCH_MS);
                Consumer<Input> appender = input -> {
                    append(lane, input);
                    onStamp.accept(lane, input.timestampMs());
                };
                List<Input> inputs = Golden.input(index);
                long dueMs = 0;
                for (int i = 0; i < inputs.size(); i++) {
                    Input input = inputs.get(i);
                    long atNs = (durationNs - 100 * MS) * i / inputs.size();
                    if (exact) {
                        appender.accept(input);
                        assertThat(lane.records().getLast().offset()).isEqualTo(input.offset());
                        world.scheduler().after(atNs, () -> lane.holdAt(input.offset()));
                    } else {
                        dueMs = Math.max(dueMs, input.timestampMs() - EPOCH_MS);
                        world.scheduler().after(isFifth ? atNs : dueMs * MS + i, () -> appender.accept(input));
                    }
                }
                world.scheduler().after(durationNs, lane::release);
            }
        }

        /// The fifth rules let a lane's time stand still. No stamp of the input may lie in the future.
        private static ObjLongConsumer<SimPartition> freezeBrokersClocks(World world) {
            world.scheduler().stepWallClocks(Golden.input(0).getLast().timestampMs() - EPOCH_MS);
            return (_, _) -> {};
        }

        /// No clock may contradict a stamp. After the run, the nodes' go on for 4 s, in which the last plans come due.
        private static ObjLongConsumer<SimPartition> keepClocksAtInput(World world, long durationNs) {
            Map<SimPartition, Long> stampsMs = new HashMap<>();
            long endNs = world.scheduler().nowNs() + durationNs;
            Runnable setClocks = () -> {
                long beyondMs = Math.clamp((world.scheduler().nowNs() - endNs) / MS, 0, 4_000);
                long latestMs = stampsMs.values().stream().reduce(EPOCH_MS, Math::max);
                world.scheduler()
                        .stepWallClocks(latestMs + beyondMs - world.scheduler().wallMs());
            };
            world.scheduler().every(100 * MS, setClocks);
            return (lane, stampMs) -> {
                long largestMs = stampsMs.merge(lane, stampMs, Math::max);
                lane.setClock(_ -> largestMs);
                setClocks.run();
            };
        }

        private static void append(SimPartition lane, Input input) {
            Map<String, byte[]> headers = input.control() ? Map.of(Control.HEADER, new byte[0]) : Map.of();
            lane.replay(input.offset(), input.timestampMs(), new Payload(input.key(), input.value(), headers));
        }
    }

    private static Layout layoutUnder(int rules) {
        return new Layout(Golden.graph(), new JobSpec(Golden.LANES, 12, 2, 4, "secret", Map.of(), rules));
    }

    @ParameterizedTest
    @ValueSource(ints = {Formats.FIFTH, Formats.NEWEST})
    void passThroughAQuietCluster(int rules) {
        Tally tally = check(new Scenario(
                0, Setup.standard(3, 1), new GoldenInput(layoutUnder(rules), true), List.of(), false, DURATION_NS));
        assertThat(tally.outputs()).isEqualTo(1812 + 128 + 61 + 93 + 17);
    }

    @ParameterizedTest
    @ValueSource(ints = {Formats.FIFTH, Formats.NEWEST})
    void passThroughMovesAndCrashes(int rules) {
        Tally tally = LongStream.range(0, 8)
                .mapToObj(seed -> check(new Scenario(
                        seed,
                        Setup.draw(new Dice(seed)),
                        new GoldenInput(layoutUnder(rules), seed % 2 == 0),
                        FAULTS,
                        true,
                        seed % 2 == 0 || rules == Formats.FIFTH ? DURATION_NS : SPAN_NS)))
                .reduce(Tally.NONE, Tally::plus);
        assertThat(tally.handoffs()).isPositive();
        assertThat(tally.takeovers()).isPositive();
    }

    private static Tally check(Scenario scenario) {
        Simulation simulation = new Simulation(scenario, null);
        // A frozen broker's clock could have the sixth rules begin amid the input, and those move a lane's time on.
        simulation.holdFormat();
        Tally tally = simulation.run();
        Golden.check(topic -> simulation.world().brokers().partitions().stream()
                .filter(partition -> partition.name().topic().equals(topic))
                .flatMap(partition -> partition.records().stream())
                .map(record -> new Golden.Written(
                        record.payload().key(), record.payload().value()))
                .toList());
        return tally;
    }
}
