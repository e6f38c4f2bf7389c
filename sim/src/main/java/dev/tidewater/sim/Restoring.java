package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node.Source;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.fault.Nemesis;
import dev.tidewater.sim.fault.Sleeps;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.SuccessorsAnswerAsOne;
import dev.tidewater.sim.log.SimFacts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.workload.RecordsJob;
import dev.tidewater.sim.workload.Strands;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A run in which a job is stopped at a savepoint and started from it in another layout, several times, under faults
/// and while producers go on. The last savepoint may be a live one, from which a second job fills new sinks.
/// In other runs the job is resized instead, and perhaps restored in between. A *chain* has resizes, restores and
/// upgrades in any order.
public final class Restoring {
    private static final long LIMIT_NS = 200 * SECOND;
    private static final String NEW_SINKS = "again-";

    /// The single run goes by the true time, and no input can make a restored job's first checkpoint again.
    private static final Set<Fault> LEFT_OUT = Set.of(
            Fault.CLOCK_STEP,
            Fault.BROKER_CLOCK_STEP,
            Fault.WRONG_CLOCK,
            Fault.DAMAGED_STORE,
            Fault.STORE_PUT_BACK,
            Fault.CORRUPT_CHECKPOINT);

    private final Scenario scenario;
    private final Traffic traffic;
    private final Graph graph;
    private final boolean resizes;
    private final boolean placesKeys;
    private final Scheduler scheduler;
    private final Dice dice;
    private final SuccessorsAnswerAsOne answers;

    /// The sources that a second job reads too. Their job knows nothing of that, so only `input-retention` keeps them.
    private final Set<String> retained = new HashSet<>();

    /// That of the job which has the sources.
    private World world;

    private boolean isProducing = true;
    private long items;

    /// How many partitions the sources have.
    private int partitions;

    public Restoring(long seed, @Nullable PrintStream trace) {
        this(seed % 3 == 0 ? Scenario.drawForOperators(seed) : Scenario.drawPlain(seed), trace);
    }

    Restoring(Scenario scenario, @Nullable PrintStream trace) {
        this.scenario = scenario;
        this.traffic = (Traffic) scenario.workload();
        this.resizes = resizesFor(scenario.seed());
        this.placesKeys = resizes ? scenario.seed() % 4 == 0 : isChain() && scenario.seed() % 1000 == 436;
        this.graph = Editions.dated(
                        Editions.declaring(traffic.layout().graph(), placesKeys ? Partitioning.JAVA : Partitioning.ANY))
                .under(Rules.NEWEST);
        this.scheduler = new Scheduler(trace);
        this.dice = new Dice(~scenario.seed());
        this.answers = new SuccessorsAnswerAsOne(graph);
        Layout first = new Layout(
                resizes && scenario.seed() % 3 == 1 ? grown(graph) : graph,
                drawSpec(
                        traffic.layout().spec().lanes(), traffic.layout().spec().startOffsets()));
        this.world = World.of(first, scenario.setup().withRealState(), scheduler, dice.split());
        this.partitions = first.spec().lanes();
    }

    /// The same job, as if an upgrade had added its sinks and its later stages.
    private static Graph grown(Graph graph) {
        return graph.within(new Wiring(graph.wiring().stages().stream()
                .map(stage -> new Wiring.Stage(
                        stage.kind(),
                        stage.name(),
                        stage.feeders(),
                        stage.sinks().stream()
                                .map(sink -> new Wiring.Sink(sink.topic(), 1, sink.compacted(), sink.adopted()))
                                .toList(),
                        stage.kind() == Wiring.Kind.EXCHANGE ? 1 : 0))
                .toList()));
    }

    public static boolean isFor(long seed) {
        return seed % 50 == 21;
    }

    /// Whether a seed has a run with resizes, beside its usual one.
    public static boolean resizesFor(long seed) {
        return seed % 50 == 46;
    }

    /// Whether a seed has a chain, beside its usual run.
    public static boolean chainsFor(long seed) {
        return seed % 500 == 436;
    }

    private boolean isChain() {
        return chainsFor(scenario.seed());
    }

    /// Returns how many items of state were restored.
    public long run() {
        answers.watchSinks(world.layout(), world.brokers());
        produce();
        scheduler.every(dice.scale(20, 200) * MS, this::produce);
        Cluster chained = isChain() ? chain() : null;
        for (int left = placesKeys || isChain() ? 0 : dice.between(1, 2) - (resizes ? 1 : 0); left > 0; left--) {
            replace(resized(suffer(world)));
        }
        List<Cluster> running = new ArrayList<>();
        Supplier<Optional<String>> difference = answers::difference;
        if (!resizes && dice.chance(0.3)) {
            running.add(chained != null ? chained : new Cluster(world));
            world.layout().stages().stream()
                    .filter(world.layout()::goesByStamps)
                    .forEach(source -> retained.add(source.topic()));
            Savepoint live = save(running.getFirst(), false);
            running.add(suffer(restore(live, Editions.beside(graph, "beside", NEW_SINKS), dice.between(1, 4), 1)));
            difference = () -> answers.difference()
                    .or(() -> answers.difference(NEW_SINKS, live.job().timeMs()));
        } else {
            running.add(chained != null ? chained : resized(suffer(world)));
        }
        isProducing = false;
        answers.endInput();
        await(difference);
        demandSamePartitions();
        running.forEach(cluster -> cluster.nodes().forEach(Node::kill));
        return items;
    }

    private Cluster chain() {
        Cluster job = suffer(world);
        for (int left = dice.between(3, 5); left > 0; left--) {
            if (dice.chance(0.3)) {
                replace(job);
                job = suffer(world);
            } else {
                int lanes = world.layout().spec().lanes();
                job = resize(job, sizesFor(lanes * (lanes > 6 ? 1 : dice.between(1, 2) + (lanes < 3 ? 1 : 0))));
            }
            if (dice.chance(0.5)) {
                redeclare(job);
            }
        }
        return job;
    }

    /// Leaves a job that has yet to be started in [#world].
    private void replace(Cluster stopped) {
        Savepoint last = save(stopped, true);
        scheduler.runFor(dice.scale(1, 5_000) * MS);
        stopped.nodes().forEach(Node::kill);
        int lanes = partitions + dice.oneOf(0, 0, 1, 1, 3, 8);
        // The operator may add partitions while the job is stopped.
        partitions = placesKeys ? partitions : dice.oneOf(partitions, dice.between(partitions, lanes), lanes);
        world = restore(last, graph, lanes, world.layout().spec().incarnation() + 1);
    }

    /// Upgrades to a partitioning that must change no result: any, if the keys are in place or there is an annex.
    private void redeclare(Cluster job) {
        boolean mayBeJava = placesKeys || world.layout().spec().lanes() > partitions;
        String id = (mayBeJava && dice.chance(0.7) ? Partitioning.JAVA : Partitioning.ANY).name();
        int[] number = {0};
        await(() -> {
            Archivist.doChores(job);
            Coordinator leader = job.leader();
            if (leader == null || !leader.status().running()) {
                return Optional.of("no leader runs the job");
            }
            JobVersion newest = JobVersion.newestOf(leader.status().upgrades().versions());
            if (newest.number() == number[0]) {
                return Optional.empty();
            }
            number[0] = newest.number() + 1;
            job.leaders().getFirst().run(coordinator -> {
                try {
                    var _ = coordinator.upgrade(number[0], id, scheduler.wallMs() + dice.scale(1, 1_000));
                } catch (RefusedException _) {
                    // It is asked again.
                }
            });
            return Optional.of("the upgrade to " + id + " is not recorded");
        });
        strike(List.of(nemesisOf(job)));
    }

    /// Kafka can lose what a producer first sends to a partition that has just been added.
    private void demandSamePartitions() {
        for (Stage stage : world.layout().stages()) {
            if (world.layout().goesByStamps(stage)
                    && world.brokers().partitions(stage.topic()).size() != partitions) {
                throw answers.broken("the job has added partitions to " + stage.topic());
            }
        }
    }

    private JobSpec drawSpec(int lanes, Map<String, List<Long>> bridged) {
        int exchangeLanes = dice.between(1, 3);
        JobSpec drawn = new JobSpec(
                lanes,
                lanes * dice.oneOf(1, 2, 3, 8),
                exchangeLanes,
                exchangeLanes * dice.oneOf(1, 3),
                "secret" + dice.anyLong(),
                bridged);
        return Strands.of(drawn, scenario.seed());
    }

    /// Sends a burst to any partitions. Some records cannot be events, and some bridged ones are dated ahead.
    private void produce() {
        Layout layout = world.layout();
        for (Stage stage : layout.stages()) {
            if (stage.kind() == Stage.Kind.SOURCE && isProducing) {
                String topic = SavedStage.nameOf(layout, stage);
                List<Long> bridged = layout.spec().startOffsets().get(topic);
                List<SimPartition> known = IntStream.range(0, bridged == null ? partitions : bridged.size())
                        .mapToObj(index -> world.brokers().partition(new Partition(topic, index)))
                        .toList();
                for (int left = dice.below(3); left > 0; left--) {
                    produce(stage, dice.pick(known), bridged != null && dice.chance(0.3));
                }
            }
        }
    }

    private void produce(Stage stage, SimPartition any, boolean isAhead) {
        byte[] key = switch (dice.below(12)) {
            case 0 -> null;
            case 1 -> new byte[] {(byte) 0xff, (byte) dice.below(4)};
            default -> ("k" + dice.below(10 + traffic.keys())).getBytes(UTF_8);
        };
        SimPartition partition = placesKeys && key != null && any.name().topic().equals(stage.topic())
                ? world.brokers()
                        .partition(stage.partition((KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % partitions))
                : any;
        byte[] value = traffic.values().next(dice, scheduler.wallMs());
        Stored.Payload payload = new Stored.Payload(key, value, RecordsJob.headersOf(graph, value));
        if (isAhead) {
            partition.replay(0, scheduler.wallMs() + dice.scale(100, 20_000), payload);
        } else {
            partition.produce(payload);
        }
        answers.onProduced(stage.index(), partition);
    }

    private Cluster suffer(World job) {
        Cluster cluster = new Cluster(job);
        employJanitor(cluster);
        strike(List.of(nemesisOf(cluster)));
        return cluster;
    }

    private void employJanitor(Cluster cluster) {
        Janitor.employ(
                cluster,
                _ -> {},
                lane -> retained.contains(cluster.world().input(lane).name().topic()) ? 0 : Long.MAX_VALUE);
    }

    private Nemesis nemesisOf(Cluster cluster) {
        World job = cluster.world();
        return new Nemesis(
                cluster,
                new Ledgers(job.layout(), job.brokers(), scheduler),
                scenario.faults().stream()
                        .filter(fault -> !LEFT_OUT.contains(fault) && !Sleeps.KINDS.contains(fault))
                        .toList());
    }

    private void strike(List<Nemesis> all) {
        long durationNs = dice.scale(100, 6_000) * MS;
        all.forEach(nemesis -> nemesis.start(durationNs));
        scheduler.runFor(durationNs);
        all.forEach(Nemesis::relent);
    }

    private Cluster resized(Cluster first) {
        Cluster job = first;
        for (int left = resizes ? dice.between(1, 2) : 0; left > 0; left--) {
            int lanes = world.layout().spec().lanes();
            job = resize(job, sizesFor(lanes * (lanes > 4 ? 1 : dice.between(1, 3))));
        }
        return job;
    }

    private Sizes sizesFor(int lanes) {
        JobSpec spec = world.layout().spec();
        int exchangeLanes = spec.exchangeLanes() * dice.oneOf(1, 1, 2);
        return new Sizes(lanes, lanes * dice.oneOf(1, 2, 5), exchangeLanes, spec.exchangeBins() + exchangeLanes);
    }

    /// Faults come in bursts, of which one is aimed at the takeover. The operator may cancel, and then asks again.
    private Cluster resize(Cluster former, Sizes sizes) {
        List<Nemesis> both = new ArrayList<>(List.of(nemesisOf(former)));
        Resizer resizer = new Resizer(former, successor -> {
            employJanitor(successor);
            both.subList(1, both.size()).clear();
            both.add(nemesisOf(successor));
        });
        long calmNs = scheduler.nowNs() + dice.between(0, 45) * SECOND;
        await(() -> {
            Archivist.doChores(former);
            boolean isWild = scheduler.nowNs() < calmNs;
            boolean cancels = isWild && dice.chance(0.01);
            former.leaders()
                    .forEach(node -> node.run(leader -> {
                        try {
                            var _ = cancels
                                    ? leader.resizes().cancel()
                                    : leader.resizes().begin(sizes);
                        } catch (RefusedException _) {
                            // It is asked again.
                        }
                    }));
            Coordinator leader = former.leader();
            ResizeRun run = leader == null ? null : leader.resizes().view();
            Pause pause = run == null ? null : run.pause();
            boolean isNear = pause != null && !pause.isRehearsal() && pause.wallMs() - scheduler.wallMs() < 500;
            if (isWild && dice.chance(isNear ? 0.7 : 0.05)) {
                strike(List.copyOf(both));
            }
            return resizer.result().isPresent() ? Optional.empty() : Optional.of("the resize is " + run);
        });
        Cluster job = resizer.result().orElseThrow();
        world = job.world();
        strike(List.of(both.getLast()));
        return job;
    }

    /// A worker is away at the savepoint's time in some runs, so that other lanes read far ahead of it.
    private Savepoint save(Cluster cluster, boolean stops) {
        String url = "savepoint";
        Set<Long> struck = new HashSet<>();
        boolean strikes = dice.chance(0.6);
        await(() -> {
            Archivist.doChores(cluster);
            Coordinator leader = cluster.leader();
            if (leader == null) {
                return Optional.of("there is no leader");
            }
            SavepointRun run = leader.savepoints().view().runs().reversed().stream()
                    .filter(each -> each.url().equals(url))
                    .findFirst()
                    .orElse(null);
            if (run == null
                    && leader.status().running()
                    && leader.resizes().view().state() == ResizeRun.State.DONE) {
                cluster.leaders().getFirst().run(coordinator -> {
                    var _ = coordinator.savepoints().take(url, stops, 0);
                });
            } else if (run != null && strikes && run.timeMs() > scheduler.wallMs() && struck.add(run.id())) {
                Node victim = dice.pick(cluster.nodes());
                long untilCutNs = (run.timeMs() - scheduler.wallMs()) * MS;
                scheduler.after(Math.max(0, untilCutNs - 100 * MS), () -> {
                    victim.kill();
                    victim.start();
                });
            }
            return run != null && run.state() == SavepointRun.State.WHOLE
                    ? Optional.empty()
                    : Optional.of("the savepoint is " + run);
        });
        try {
            return Savepoint.open(cluster.archive().at(url));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private World restore(Savepoint savepoint, Graph next, int lanes, int incarnation) {
        Layout old = world.layout();
        Set<String> shared = Stream.concat(
                        old.topics().stream().map(Topic::name),
                        old.stages().stream().map(Stage::topic))
                .collect(toSet());
        Succession succession = savepoint.succession(old.spec(), shared);
        Map<String, List<Long>> bridged = new TreeMap<>();
        next.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node instanceof Source source ? source.bridgedTopic() : null))
                .forEach(topic -> bridged.put(
                        topic,
                        succession
                                .startIn(
                                        topic, world.brokers().partitions(topic).size())
                                .orElseThrow()));
        JobSpec sized = drawSpec(lanes, bridged);
        Restoration start = new Restoration(
                "",
                savepoint.id(),
                savepoint.job().timeMs(),
                Restoration.FirstState.NONE,
                incarnation,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        old.stages().stream()
                .filter(old::goesByStamps)
                .forEach(source -> IntStream.range(0, partitions)
                        .forEach(index -> world.brokers().partition(new Partition(source.topic(), index))));
        Layout layout = new Handover(new SimFacts(world.brokers()), succession, old, List.of(), Allowances.NONE)
                .layoutOf(next, sized, start);
        World restored = world.restored(layout, savepoint, succession);
        Sizes first = old.spec().firstSizes();
        if (lanes % first.lanes() != 0 || sized.exchangeLanes() % first.exchangeLanes() != 0) {
            answers.onKeysMoved();
        }
        answers.watchSinks(restored.layout(), restored.brokers());
        items += savepoint.job().items();
        return restored;
    }

    private void await(Supplier<Optional<String>> lack) {
        long deadlineNs = scheduler.nowNs() + LIMIT_NS;
        for (Optional<String> left = lack.get(); left.isPresent(); left = lack.get()) {
            scheduler.runFor(500 * MS);
            if (scheduler.nowNs() > deadlineNs) {
                throw answers.broken(left.get());
            }
        }
    }
}
