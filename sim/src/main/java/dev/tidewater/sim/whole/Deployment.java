package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.fault.Nemesis;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Trios;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The job as its operator knows it, through all the clusters that run it in turn, and the faults that strike those.
final class Deployment implements AutoCloseable {
    private static final long PATIENCE_NS = 200 * SECOND;
    private static final long STEP_NS = 100 * MS;

    private final Scheduler scheduler;
    private final Dice dice;
    private final List<Fault> faults;
    private final Map<Cluster, Nemesis> nemeses = new LinkedHashMap<>();
    private @Nullable Trios trios;
    private final List<Resizer> resizers = new ArrayList<>();
    private final Set<String> lossesIn = new HashSet<>();
    private final Set<Integer> deleted = new HashSet<>();

    /// What the last counts of the replaced jobs say.
    private final List<Standing> kept = new ArrayList<>();

    /// The job's first layout since it was created or restored.
    private Cluster root;

    private Cluster newest;
    private String lastNote = "";

    Deployment(World first, Dice dice, List<Fault> faults) {
        this.scheduler = first.scheduler();
        this.dice = dice;
        this.faults = faults;
        start(first);
        scheduler.every(2 * SECOND, this::skipParked);
        scheduler.every(SECOND, this::tidy);
    }

    /// Deletes the checkpoints and the own topics of each layout, as soon as any leader says that it may.
    private void tidy() {
        Cluster job = cluster();
        job.leaders()
                .forEach(node -> node.run(leader -> {
                    if (leader.isLeader()) {
                        List<Integer> spent = leader.needs()
                                .spentLayouts(leader.resizes().recorded().orElse(null), deleted);
                        nemeses.keySet().stream()
                                .filter(other -> !other.equals(job)
                                        && spent.contains(
                                                other.recorded().spec().incarnation()))
                                .forEach(other -> delete(other.world(), job.recorded()));
                    }
                }));
    }

    private void delete(World spent, Layout present) {
        note("the layout %d is deleted".formatted(spent.layout().spec().incarnation()));
        deleted.add(spent.layout().spec().incarnation());
        ((RealStore) spent.store()).losePacks();
        spent.layout().topics().stream()
                .map(Topic::name)
                .filter(name -> present.topics().stream()
                        .noneMatch(topic -> topic.name().equals(name)))
                .flatMap(name -> spent.brokers().partitions(name).stream())
                .forEach(partition -> partition.trim(partition.end()));
    }

    private void skipParked() {
        List<String> ids = view(leader -> leader.parkedBins().views()).orElse(List.of()).stream()
                .filter(input -> input.state() == StuckView.State.PARKED)
                .map(StuckView::id)
                .toList();
        if (!ids.isEmpty()) {
            command("skip", leader -> leader.parkedBins().skip(ids));
        }
    }

    private void start(World world) {
        root = new Cluster(world);
        newest = root;
        adopt(root);
    }

    private void adopt(Cluster cluster) {
        World world = cluster.world();
        Janitor.employ(cluster, _ -> {});
        nemeses.put(cluster, new Nemesis(cluster, new Ledgers(world.layout(), world.brokers(), scheduler), faults));
        newest = cluster;
    }

    /// The cluster of the layout that the job's record names.
    Cluster cluster() {
        Cluster job = root;
        for (Resizer resizer : resizers) {
            job = resizer.former().equals(job) ? resizer.result().orElse(job) : job;
        }
        return job;
    }

    World world() {
        return cluster().world();
    }

    boolean hasRestorePoint() {
        return world().logbook().entries().stream().anyMatch(RestorePoint.class::isInstance);
    }

    /// Has a partition lose all from an offset on.
    void goBack(SimPartition victim, long offset) {
        lossesIn.add(victim.name().topic());
        world().brokers().goBack(victim, offset);
    }

    boolean hasLostIn(Predicate<String> topics) {
        return lossesIn.stream().anyMatch(topics);
    }

    /// The highest that any layout has had.
    int lastIncarnation() {
        return newest.recorded().spec().incarnation();
    }

    Logbook logbook() {
        return new Logbook(world().logbook().entries());
    }

    /// Has the present layout's nodes carry out the resize that its leader is asked for.
    void expectResize() {
        Cluster former = cluster();
        if (resizers.stream().noneMatch(resizer -> resizer.former().equals(former) && !resizer.isSpent())) {
            resizers.add(new Resizer(former, this::adopt));
        }
    }

    /// Keeps the job's counts, as the manual asks, and stops its nodes.
    void stop() {
        await("the leader gives its counts", () -> standings().isPresent());
        List<Standing> all = standings().orElseThrow();
        kept.clear();
        kept.addAll(all);
        cluster().nodes().forEach(Node::kill);
    }

    void replaceBy(World restored) {
        start(restored);
    }

    /// What tells the records that stand. It is empty while the job has counts and no leader gives them.
    Optional<List<Standing>> standings() {
        if (logbook().accepted().isEmpty()) {
            return Optional.of(List.copyOf(kept));
        }
        return view(Coordinator::outputCounts)
                .map(counts -> new Standing(
                        counts.stream()
                                .filter(count -> !count.topic().equals(WholeJob.LATEST))
                                .toList(),
                        world().brokers()))
                .map(own -> Stream.concat(kept.stream(), Stream.of(own)).toList());
    }

    /// Empty if there is no single leader, or if it refuses.
    <T> Optional<T> view(Function<Coordinator, T> question) {
        try {
            return Optional.ofNullable(cluster().leader()).map(question);
        } catch (RefusedException _) {
            return Optional.empty();
        }
    }

    /// Gives a command to whoever believes that it leads, and does not wait.
    void command(String name, Function<Coordinator, CompletableFuture<?>> command) {
        cluster()
                .leaders()
                .forEach(node -> node.run(leader -> {
                    try {
                        var _ = command.apply(leader)
                                .whenComplete((_, failure) -> note("%s ends; failure: %s".formatted(name, failure)));
                    } catch (RefusedException e) {
                        note("%s is refused: %s".formatted(name, e.getMessage()));
                    }
                }));
    }

    String lastNote() {
        return lastNote;
    }

    void note(String story) {
        lastNote = story;
        scheduler.note(() -> "WHOLE " + story);
    }

    void setTrios(Trios given) {
        trios = given;
        root.world().brokers().setTrios(given);
    }

    /// Has faults strike the job and any successor for a while, and ends them.
    void suffer() {
        long durationNs = dice.scale(300, 6_000) * MS;
        boolean isResizing = view(leader -> leader.resizes().view().state() == ResizeRun.State.FOLLOWING)
                .orElse(false);
        List<Nemesis> striking = Stream.of(cluster(), isResizing ? newest : cluster())
                .distinct()
                .map(nemeses::get)
                .toList();
        striking.forEach(nemesis -> nemesis.start(durationNs));
        if (trios != null) {
            trios.startSpells(durationNs);
        }
        pass(durationNs);
        striking.forEach(Nemesis::relent);
    }

    void pass(long durationNs) {
        for (long leftNs = durationNs; leftNs > 0; leftNs -= STEP_NS) {
            Archivist.doChores(cluster());
            scheduler.runFor(Math.min(leftNs, STEP_NS));
        }
    }

    void awaitRunning() {
        await(
                "the job runs",
                () -> view(Coordinator::status)
                        .filter(status -> status.running() && status.stuck().isEmpty())
                        .isPresent());
    }

    void await(String what, BooleanSupplier isDone) {
        for (long deadlineNs = scheduler.nowNs() + PATIENCE_NS; !isDone.getAsBoolean(); pass(3 * STEP_NS)) {
            if (scheduler.nowNs() > deadlineNs) {
                throw new Violation(Deployment.class, "waited in vain until %s; %s".formatted(what, this));
            }
        }
    }

    @Override
    public String toString() {
        return "last: %s; problems: %s"
                .formatted(lastNote, view(leader -> leader.status().problems()).orElse(List.of("no leader")));
    }

    @Override
    public void close() {
        nemeses.keySet().forEach(cluster -> cluster.nodes().forEach(Node::kill));
    }
}
