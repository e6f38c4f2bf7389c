package dev.tidewater.sim.large;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Flow;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.state.SimStore;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// A cluster in the shape of `experiments/many-machines`, with four workers to a lane and no racks, under a steady
/// load. It has far fewer events than that, and each takes longer.
public final class LargeCluster implements AutoCloseable {
    public static final int WORKERS_PER_LANE = 4;

    private static final int KEYS_PER_BIN = 8;
    /// Each worker's. Checkpoints and replays are judged by offsets, so an event uses up those that it stands for.
    private static final int OFFSETS_PER_SECOND = 5_000;

    private static final long TICK_NS = 2 * MS;

    /// Its size and load.
    ///
    /// @param perSecond each worker's events
    /// @param busy the share of its time that they take, without those of its standbys
    public record Shape(int workers, int binsPerWorker, int perSecond, double busy) {
        int lanes() {
            return workers / WORKERS_PER_LANE;
        }
    }

    /// What has happened since the last look.
    ///
    /// @param fetches how often the input's bytes were fetched, as a mean
    /// @param waitsMs of the answers, in ascending order
    public record Span(double fetches, List<Long> waitsMs) {
        public long waitMs(double quantile) {
            return waitsMs.get((int) Math.ceil(quantile * waitsMs.size()) - 1);
        }
    }

    private final Shape shape;
    private final Scheduler scheduler = new Scheduler(null);
    private final Dice dice;
    private final World world;
    private final Cluster cluster;
    private final List<List<byte[]>> keysByLane = new ArrayList<>();
    private final Map<Long, List<LaneId>> lanesByWriter = new HashMap<>();
    private IntUnaryOperator percentOfLane = _ -> 100;
    private LongStream.Builder waitsMs = LongStream.builder();
    private long producedBytes;
    private long fetchedBefore;

    public LargeCluster(Shape shape, long seed) {
        this.shape = shape;
        dice = new Dice(seed);
        int bins = shape.workers() * shape.binsPerWorker();
        int exchangeLanes = Math.max(1, shape.lanes() / 8);
        long eventNs = (long) (shape.busy() * SECOND / shape.perSecond());
        Layout layout = new Layout(
                Flow.graphOf(new TimedJob("job", () -> scheduler.spend(eventNs)), Map.of()),
                new JobSpec(
                        shape.lanes(),
                        bins,
                        exchangeLanes,
                        bins / 16 / exchangeLanes * exchangeLanes,
                        "secret",
                        Map.of()));
        world = World.of(layout, Setup.standard(shape.workers(), 1), scheduler, dice.split());
        cluster = new Cluster(world);
        cluster.workers().forEach(worker -> worker.restartIn(""));
        cluster.tap((writer, message) -> {
            if (message instanceof CoordinatorMessage.Directions directions) {
                lanesByWriter.put(writer.id(), directions.lanes());
            }
        });
        for (int lane = 0; lane < shape.lanes(); lane++) {
            keysByLane.add(new ArrayList<>());
            SimPartition input = world.input(new LaneId(0, lane));
            input.observe(record -> producedBytes += input.bytesBetween(record.offset(), record.offset() + 1));
            world.brokers().partition(new Partition(TimedJob.ANSWERS, lane)).observe(this::onAnswer);
        }
        for (int i = 0; i < KEYS_PER_BIN * bins; i++) {
            byte[] key = ("k" + i).getBytes(UTF_8);
            keysByLane
                    .get(layout.stage(0).laneOf(KeyHash.of(key, 0, key.length)))
                    .add(key);
        }
        scheduler.runFor(5 * SECOND);
        scheduler.every(TICK_NS, this::produce);
    }

    private void produce() {
        double usual = (double) WORKERS_PER_LANE * shape.perSecond() * TICK_NS / SECOND;
        for (int lane = 0; lane < shape.lanes(); lane++) {
            for (double due = usual * percentOfLane.applyAsInt(lane) / 100; due > 0 && dice.chance(due); due--) {
                byte[] key = dice.pick(keysByLane.get(lane));
                SimPartition input = world.input(new LaneId(0, lane));
                input.skip(OFFSETS_PER_SECOND / shape.perSecond() - 1);
                input.produce(new Stored.Payload(key, key, Map.of()));
            }
        }
    }

    private void onAnswer(Stored answer) {
        String dueMs = new String(requireNonNull(answer.payload().value()), UTF_8);
        waitsMs.add(scheduler.wallMs() - Long.parseLong(dueMs));
    }

    /// Gives each lane so many percent of its usual load.
    public void setLoads(IntUnaryOperator percent) {
        percentOfLane = percent;
    }

    /// The store answers in half a second, and checkpoints become as rare as they can.
    public void overloadStore() {
        ((SimStore) world.store()).setOverload(6);
    }

    public void run(int seconds) {
        scheduler.runFor(seconds * SECOND);
    }

    public Span takeSpan() {
        long fetched = world.brokers().fetchedBytes(TimedJob.INPUT);
        Span span = new Span(
                (double) (fetched - fetchedBefore) / producedBytes,
                waitsMs.build().sorted().boxed().toList());
        fetchedBefore = fetched;
        producedBytes = 0;
        waitsMs = LongStream.builder();
        return span;
    }

    /// How many of a stage's lanes each running worker reads.
    public IntSummaryStatistics lanesRead(int stage) {
        return workers().stream()
                .flatMap(worker -> worker.threads().stream())
                .mapToInt(thread ->
                        (int) lanesByWriter.getOrDefault(thread.writer().id(), List.of()).stream()
                                .filter(lane -> lane.stage() == stage)
                                .count())
                .summaryStatistics();
    }

    /// By name, as the leader gives them their first bins, so that each four in a row share a lane.
    public List<WorkerNode> workers() {
        return cluster.workers().stream()
                .sorted(Comparator.comparing(worker -> worker.machine().name()))
                .toList();
    }

    /// The names of every tenth worker.
    private List<String> aTenth() {
        List<WorkerNode> workers = workers();
        return IntStream.iterate(2, index -> index < workers.size(), index -> index + 10)
                .mapToObj(index -> workers.get(index).machine().name())
                .toList();
    }

    public void drainATenth() {
        aTenth().forEach(name -> order(leader -> {
            var _ = leader.drain(name);
        }));
    }

    public void returnTheTenth() {
        aTenth().forEach(name -> order(leader -> {
            var _ = leader.undrain(name);
        }));
        rebalance();
    }

    public void rebalance() {
        order(leader -> {
            var _ = leader.rebalance(Start.NOW);
        });
    }

    public void setAutopilot(boolean isOn) {
        order(leader -> {
            var _ = leader.autopilot(isOn);
        });
    }

    private void order(Consumer<Coordinator> command) {
        cluster.leaders().getFirst().run(command);
        scheduler.runFor(10 * MS);
    }

    public Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    public World world() {
        return world;
    }

    @Override
    public void close() {
        cluster.nodes().forEach(Node::kill);
    }
}
