package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A source that declares Java's partitioner begins to wait when it gets more lanes, and its partitions do not all
/// begin at the same moment. The output is judged by the brokers' timestamps alone.
@Tag("slow")
class MisplacedAtTakeoverTest {
    private static final int PARTITIONS = 3;

    private static final class Echo implements Job {
        @Override
        public String name() {
            return "echo";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                    .sink("out", Codecs.strings());
        }
    }

    private record Sent(long stampMs, boolean isMisplaced) {}

    private final Scheduler scheduler = new Scheduler(null);

    /// A record's value is its index here.
    private final List<Sent> sent = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 6", "3, 9", "4, 9", "5, 3"})
    void aRecordCountsAtItsOwnTimeUnlessItIsMisplacedAndRejected(long seed, int lanes) {
        Layout layout = new Layout(
                Flow.graphOf(new Echo(), Map.of()), new JobSpec(PARTITIONS, PARTITIONS, 1, 1, "secret", Map.of()));
        World world = World.of(layout, Setup.standard(2, 1).withRealState(), scheduler, new Dice(seed));
        resizeUnderLoad(new Cluster(world), new Sizes(lanes, 2 * lanes, 1, 1));

        List<Stored> counted = read(world, "out");
        List<Stored> rejected = read(world, "echo.rejects");
        assertThat(Stream.concat(counted.stream(), rejected.stream())
                        .map(MisplacedAtTakeoverTest::indexOf)
                        .sorted())
                .isEqualTo(IntStream.range(0, sent.size()).boxed().toList());
        assertThat(rejected)
                .isNotEmpty()
                .allMatch(record -> sent.get(indexOf(record)).isMisplaced());
        assertThat(counted.stream().map(this::lateMs).distinct()).containsExactly(0L);
    }

    private void resizeUnderLoad(Cluster cluster, Sizes sizes) {
        Resizer resizer = new Resizer(cluster, _ -> {});
        SimPartition far = cluster.world().brokers().partition(new Partition("in", 1));
        var _ = cluster.world().network().slow((_, to) -> far.equals(to), () -> 20 * MS);
        scheduler.runFor(10 * SECOND);
        long deadlineNs = scheduler.nowNs() + 100 * SECOND;
        cluster.leaders().getFirst().run(leader -> {
            var _ = leader.resizes().begin(sizes);
        });
        while (resizer.result().isEmpty()) {
            sendToEachPartition(cluster.world());
            Archivist.doChores(cluster);
            Coordinator leader = cluster.leader();
            ResizeRun run = leader == null ? null : leader.resizes().view();
            assertThat(scheduler.nowNs()).as("the resize is %s", run).isLessThan(deadlineNs);
            Pause pause = run == null ? null : run.pause();
            for (int i = 0; i < 50; i++) {
                if (pause != null && !pause.isRehearsal() && pause.wallMs() - scheduler.wallMs() < 100) {
                    sendToEachPartition(cluster.world());
                }
                scheduler.runFor(MS);
            }
        }
        scheduler.runFor(30 * SECOND);
        Stream.of(cluster, resizer.result().orElseThrow())
                .forEach(job -> job.nodes().forEach(node -> node.kill()));
    }

    private void sendToEachPartition(World world) {
        for (int index = 0; index < PARTITIONS; index++) {
            SimPartition partition = world.brokers().partition(new Partition("in", index));
            for (int i = 0; i < 4; i++) {
                byte[] key = ("k" + sent.size() % 23).getBytes(UTF_8);
                partition.produce(
                        new Stored.Payload(key, Integer.toString(sent.size()).getBytes(UTF_8), Map.of()));
                int home = (KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % PARTITIONS;
                sent.add(new Sent(partition.records().getLast().timestampMs(), home != index));
            }
        }
    }

    private static List<Stored> read(World world, String topic) {
        return world.brokers().partitions(topic).stream()
                .flatMap(partition -> partition.records().stream())
                .toList();
    }

    private static int indexOf(Stored record) {
        return Integer.parseInt(new String(record.payload().value(), UTF_8));
    }

    private long lateMs(Stored output) {
        OutputPosition at =
                OutputPosition.read(Slice.of(output.payload().headers().get(OutputPosition.HEADER)));
        return at.timeMs() - sent.get(indexOf(output)).stampMs();
    }
}
