package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.ForwardsHaveNoGap;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.invariant.Progress;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Trios;
import dev.tidewater.sim.workload.FleetValues;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A takeover or a handoff waits only for its own lane. The fleet job runs with two workers for each lane.
class IsolationTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final long LONGEST_WAIT_NS = 1_500 * MS;
    private static final long CUT_OFF_NS = 5 * SECOND;
    private static final int EVENTS_PER_LANE = 150;

    private static final class Fleet implements Invariant, AutoCloseable {
        final World world;
        final Cluster cluster;
        final Ledgers ledgers;

        final Progress progress;
        final Set<Long> evicted = new HashSet<>();

        /// The owner of the lane's first bin, and all its bins there.
        final Tenure victim;

        final BinSet bins;

        /// Those of which a later owner has sent a score.
        final Set<Integer> resumed = new HashSet<>();

        Fleet(int lanes, int standbys) {
            JobSpec spec = new JobSpec(lanes, 4 * lanes, 2, 4, "secret", Map.of());
            Layout layout =
                    new Layout(Flow.graphOf(new FleetJob(), Map.of("window", "1s", "partitioning", "java")), spec);
            world = World.of(
                    layout, Setup.standard(2 * lanes, 1).withStandbys(standbys), new Scheduler(null), new Dice(1));
            world.brokers().setTrios(new Trios(layout, world.scheduler(), new Dice(2)));
            ledgers = new Ledgers(layout, world.brokers(), world.scheduler());
            OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
            ledgers.watch(outputs);
            cluster = new Cluster(world);
            progress = new Progress(cluster, ledgers, outputs, new ForwardsHaveNoGap(layout, world.brokers(), outputs));
            progress.await(() -> {});
            world.scheduler().runFor(10 * SECOND);
            new Traffic(layout, FleetValues::next, 40 * lanes, EVENTS_PER_LANE * lanes, 0, 0).feed(world, 15 * SECOND);
            world.scheduler().runFor(6_500 * MS);
            victim = requireNonNull(ledger().status(0).head());
            bins = BinSet.of(ledger().all().stream()
                    .filter(bin ->
                            ledger().status(bin).isHeadedBy(victim.writer().id())));
            ledgers.watch(this);
        }

        LaneLedger ledger() {
            return ledgers.of(LANE);
        }

        @Override
        public void onDecision(LaneId lane, LedgerRecord record, BinSet named) {
            if (record instanceof LedgerRecord.Evicted eviction) {
                evicted.add(eviction.writer());
            }
        }

        @Override
        public void onOutput(Sent output) {
            if (output.bin().lane().equals(LANE)
                    && output.partition().name().topic().equals("fleet.scores")
                    && output.record().producer() != victim.writer().id()) {
                resumed.add(output.bin().index());
            }
        }

        void killVictim() {
            requireNonNull(cluster.writer(victim.writer().id())).node().kill();
        }

        /// Returns once the move is committed, which takes the cluster's ledger. By then a closing waits for the
        /// exchanges.
        void moveVictimsBins() {
            cutOff(world.layout().exchangesFedBy(0)::contains);
            world.scheduler().runFor(SECOND);
            String target =
                    requireNonNull(ledger().status(bins.end()).head()).writer().worker();
            var _ = requireNonNull(cluster.leader()).move(0, bins, target, Tenure.AT_ONCE, Start.NOW);
            Scene.await(world.scheduler(), () -> ledger().status(0).tenures().size() > 1);
        }

        void cutOffAllButTheLane() {
            LaneLogs own = new LaneLogs(world.layout(), LANE);
            cutOff(partition -> !own.contains(partition));
        }

        private void cutOff(Predicate<Partition> which) {
            Predicate<Object> isOutside = end -> end instanceof SimPartition partition && which.test(partition.name());
            world.scheduler()
                    .after(CUT_OFF_NS, world.network().cut((from, to) -> isOutside.test(from) || isOutside.test(to)));
        }

        long awaitScores() {
            long startNs = world.scheduler().nowNs();
            Scene.await(world.scheduler(), () -> bins.stream().allMatch(resumed::contains));
            return world.scheduler().nowNs() - startNs;
        }

        /// Every sink then has the reference's output, those of later stages too.
        void settle() {
            world.scheduler().runFor(10 * SECOND);
            progress.await(() -> {});
        }

        @Override
        public void close() {
            cluster.nodes().forEach(Node::kill);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aKilledOwnerIsReplacedWhileAllOtherPartitionsAreCutOff(int standbys) {
        try (Fleet fleet = new Fleet(2, standbys)) {
            fleet.cutOffAllButTheLane();
            fleet.world.scheduler().runFor(300 * MS);
            fleet.killVictim();

            assertThat(fleet.awaitScores()).isLessThan(LONGEST_WAIT_NS);
            fleet.settle();
            assertThat(fleet.evicted).containsExactly(fleet.victim.writer().id());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anOwnerHandsOverWhileAllOtherPartitionsAreCutOff(int standbys) {
        try (Fleet fleet = new Fleet(2, standbys)) {
            fleet.moveVictimsBins();
            fleet.cutOffAllButTheLane();

            assertThat(fleet.awaitScores()).isLessThan(LONGEST_WAIT_NS);
            assertThat(fleet.ledger().openSenders().hasAny(0))
                    .as("its exchange records are under way")
                    .isTrue();
            fleet.settle();
            assertThat(fleet.evicted).isEmpty();
        }
    }

    @Test
    void whatAnOwnerHadYetToDeliverWhenItDiedIsSentByItsSuccessor() {
        try (Fleet fleet = new Fleet(2, 0)) {
            fleet.moveVictimsBins();
            fleet.cutOffAllButTheLane();
            fleet.awaitScores();
            assertThat(fleet.ledger().openSenders().hasAny(0)).isTrue();

            fleet.killVictim();

            fleet.settle();
            assertThat(fleet.evicted).containsExactly(fleet.victim.writer().id());
        }
    }

    private record Reading(long beforeCut, long inOwnSinks, long fromExchanges, long sinceMark) {}

    @Test
    void whatIsReadBeforeTheSinksResumeDoesNotGrowWithTheWriters() {
        Reading few = readInTakeover(2);
        Reading many = readInTakeover(16);

        assertThat(many.sinceMark()).as("the exchanges' traffic").isGreaterThan(4 * few.sinceMark());
        assertThat(List.of(few, many))
                .allSatisfy(each -> assertThat(each.beforeCut()).isPositive().isLessThanOrEqualTo(each.inOwnSinks()));
        assertThat(many.fromExchanges()).as("the later scan").isPositive().isLessThanOrEqualTo(many.sinceMark());
    }

    /// The bytes that one taker fetches, beside those that the lane's sinks have got since the victim's mark, and the
    /// exchanges since its last record before that.
    private static Reading readInTakeover(int lanes) {
        try (Fleet fleet = new Fleet(lanes, 1)) {
            Layout layout = fleet.world.layout();
            List<Partition> exchanges = layout.exchangesFedBy(0);
            List<Partition> sinks = layout.stage(0).sinks(0);
            long[] beforeCut = {0};
            long[] fromExchanges = {0};
            fleet.killVictim();
            Scene.await(
                    fleet.world.scheduler(),
                    () -> fleet.ledger().status(0).tenures().size() > 1);
            long taker =
                    requireNonNull(fleet.ledger().status(0).newest()).writer().id();
            Mark.Place mark = requireNonNull(fleet.ledger().marks().place(0));
            fleet.world.brokers().watchScans((client, partition, bytes) -> {
                if (client == taker && (exchanges.contains(partition) || sinks.contains(partition))) {
                    beforeCut[0] += fleet.ledger().hasCut(0) ? 0 : bytes;
                    fromExchanges[0] += exchanges.contains(partition) ? bytes : 0;
                }
            });
            fleet.awaitScores();
            long inOwnSinks = IntStream.range(0, sinks.size())
                    .mapToLong(sink -> fleet.world
                            .brokers()
                            .partition(sinks.get(sink))
                            .bytesBetween(mark.sinkOffsets().get(sink), Long.MAX_VALUE))
                    .sum();
            Scene.await(
                    fleet.world.scheduler(), () -> fleet.ledger().openSenders().areSettled(0));
            long sinceMark = layout.lanes().stream()
                    .filter(lane -> exchanges.contains(fleet.world.input(lane).name()))
                    .mapToLong(lane -> bytesSince(mark, fleet.victim, fleet.world.input(lane)))
                    .sum();
            return new Reading(beforeCut[0], inOwnSinks, fromExchanges[0], sinceMark);
        }
    }

    private static long bytesSince(Mark.Place mark, Tenure victim, SimPartition exchange) {
        long from = exchange.records().stream()
                .filter(record ->
                        record.producer() == victim.writer().id() && record.timestampMs() < mark.takenMs() - 10)
                .mapToLong(Stored::offset)
                .max()
                .orElse(0);
        return exchange.bytesBetween(from, exchange.end());
    }
}
