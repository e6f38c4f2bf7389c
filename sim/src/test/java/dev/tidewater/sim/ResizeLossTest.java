package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.graph.Rules;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.resize.Sizes;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.workload.Counting;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Kafka loses records around a resize's takeover, while producers go on. A key's state is the list of its inputs.
@Tag("slow")
class ResizeLossTest {
    private final Scheduler scheduler = new Scheduler(null);
    private final List<Cluster> clusters = new ArrayList<>();
    private Dice dice;
    private Counting workload;
    private World world;
    private String refusal = "";

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("resize.losses", 6));
    }

    @AfterEach
    void stop() {
        clusters.forEach(cluster -> cluster.nodes().forEach(Node::kill));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasDerivedIsMadeAgainBeforeTheFirstPoint(long seed) {
        start(seed);
        resize();
        Layout layout = world.layout();
        Map<SimPartition, Long> backup = new LinkedHashMap<>();
        LaneId lane = dice.pick(layout.lanes());
        backup.put(world.brokers().partition(layout.exchangesFedBy(0).getFirst()), 0L);
        backup.put(world.brokers().partition(layout.ledger(lane)), 0L);
        lose(backup);
        accept(dice.chance(0.5) ? Recovery.GO_BACK : new Recovery.KeepState(Map.of()));
        demandState(true, "counted", "regrouped", "bridged");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aJobGoesBackToCheckpointsFromBeforeItsTakeover(long seed) {
        start(seed);
        resize();
        scheduler.runFor(4 * SECOND);
        Map<SimPartition, Long> backup = ends();
        scheduler.runFor(6 * SECOND);
        lose(backup);
        accept(Recovery.GO_BACK);
        demandState(true, "counted", "regrouped", "bridged");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void stateIsKeptWhenKafkaGoesBackPastTheTakeover(long seed) {
        start(seed);
        List<Map<SimPartition, Long>> backups = new ArrayList<>(List.of(ends()));
        scheduler.every(SECOND, () -> backups.add(ends()));
        resize();
        Map<SimPartition, Long> old = dice.pick(backups.subList(0, backups.size() - 2));
        scheduler.runFor(dice.scale(100, 20_000) * MS);
        boolean losesAll = dice.chance(0.5);
        Map<SimPartition, Long> backup = ends();
        backup.replaceAll((partition, _) -> old.getOrDefault(partition, 0L));
        backup.keySet().removeIf(partition -> !losesAll && !partition.name().equals(new Partition("in", 0)));
        lose(backup);
        Map<String, Long> inputFrom = new TreeMap<>();
        backup.keySet().stream()
                .map(SimPartition::name)
                .filter(lost -> problems().stream().anyMatch(problem -> problem.startsWith(lost + " has lost records")))
                .filter(lost -> world.layout().lanes().stream()
                        .anyMatch(lane -> new LaneLogs(world.layout(), lane).isInput(lost)))
                .forEach(lost -> inputFrom.put(
                        lost.toString(), old.getOrDefault(world.brokers().partition(lost), 0L)));
        accept(new Recovery.KeepState(
                inputFrom,
                ends().keySet().stream().map(each -> each.name().topic()).collect(toSet())));
        if (losesAll) {
            demandState(false, "counted", "bridged");
        } else {
            demandState(false, "counted", "regrouped", "bridged");
        }
    }

    private void start(long seed) {
        dice = new Dice(seed).split();
        workload = new Counting(dice, 1);
        JobSpec drawn = workload.layout().spec();
        Layout layout = new Layout(
                Editions.dated(workload.layout().graph()).under(Rules.NEWEST),
                new JobSpec(drawn.lanes(), drawn.bins(), 1, 3, "secret", drawn.startOffsets()));
        Setup setup = Setup.standard(2, 1)
                .withRealState()
                .withCheckpointInterval(dice.oneOf(1_000, 5_000, 30_000))
                .withStandbys(dice.below(2));
        
        world = World.of(layout, setup, scheduler, dice.split());
        clusters.add(new Cluster(world));
        workload.feed(world, 1_000 * SECOND);
        scheduler.runFor(5 * SECOND);
    }

    private void resize() {
        Cluster former = clusters.getLast();
        int lanes = world.layout().spec().lanes() * dice.between(1, 3);
        Sizes sizes = new Sizes(lanes, lanes * 2, 1, 4);
        Resizer resizer = new Resizer(former, clusters::add);
        await(() -> {
            Archivist.doChores(former);
            ask(former, leader -> leader.resizes().begin(sizes));
            return resizer.result().isPresent();
        });
        world = clusters.getLast().world();
    }

    private Map<SimPartition, Long> ends() {
        Map<SimPartition, Long> ends = new LinkedHashMap<>();
        world.brokers().partitions().stream()
                .filter(partition -> !partition.name().equals(world.layout().pulse()))
                .forEach(partition -> ends.put(partition, partition.end()));
        return ends;
    }

    private void lose(Map<SimPartition, Long> backup) {
        backup.forEach(world.brokers()::goBack);
        scheduler.runFor(20 * SECOND);
    }

    private void accept(Recovery recovery) {
        await(() -> {
            ask(clusters.getLast(), leader -> leader.acceptLosses(recovery));
            return logbook().acceptances() > 0;
        });
    }

    private void ask(Cluster cluster, Function<Coordinator, CompletableFuture<?>> command) {
        cluster.leaders()
                .forEach(node -> node.run(leader -> {
                    try {
                        var _ = command.apply(leader)
                                .whenComplete((answer, failure) ->
                                        refusal = String.valueOf(failure == null ? answer : failure));
                    } catch (RefusedException e) {
                        refusal = e.toString();
                    }
                }));
    }

    /// Each input that is left has to count once, and each lost one at most once, or not at all if it `isExact`.
    private void demandState(boolean isExact, String... sinks) {
        scheduler.runFor(15 * SECOND);
        workload.end();
        scheduler.runFor(15 * SECOND);
        Set<Counting.Input> survivors = workload.survivors(world.brokers());
        workload.askForState(world);
        scheduler.runFor(15 * SECOND);
        for (String sink : sinks) {
            List<Integer> counted = workload.stateIn(world.brokers().partitions(sink)).values().stream()
                    .flatMap(List::stream)
                    .filter(input -> isExact || survivors.contains(input))
                    .map(Counting.Input::number)
                    .toList();
            Set<Integer> due = survivors.stream()
                    .filter(input -> input.sinks().contains(sink))
                    .map(Counting.Input::number)
                    .collect(toSet());
            List<Integer> surplus =
                    counted.stream().filter(number -> !due.remove(number)).toList();
            assertThat(surplus).as("counted too often in %s", sink).isEmpty();
            assertThat(due).as("missing in %s, with %s", sink, problems()).isEmpty();
        }
    }

    private Logbook logbook() {
        return new Logbook(world.logbook().entries());
    }

    private List<String> problems() {
        Coordinator leader = clusters.getLast().leader();
        return leader == null ? List.of("no leader") : leader.status().problems();
    }

    private void await(BooleanSupplier isDone) {
        for (long endNs = scheduler.nowNs() + 100 * SECOND; !isDone.getAsBoolean(); scheduler.runFor(100 * MS)) {
            assertThat(scheduler.nowNs()).as(() -> refusal + problems()).isLessThan(endNs);
        }
    }
}
