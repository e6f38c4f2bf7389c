package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.state.StateHabits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Workers come back to a job whose store is slow, as at the end of `experiments/slow-store`.
class ReturningWorkersTest {
    private static final int LANES = 4;
    private static final int EVENTS = 200;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theirRefillBeginsAfterAQuietSpellAndEveryStepIsListedAndEnds(int lost) {
        try (Scene scene = new Scene(withSlowStore(Setup.standard(4, 1)), LANES)) {
            IntStream.range(0, EVENTS).forEach(key -> scene.send("key" + key, "v" + key));
            scene.pass(30);
            List<? extends Node> returning = scene.cluster.workers().subList(0, lost);
            returning.forEach(Node::kill);
            scene.pass(30);
            returning.forEach(Node::start);
            scene.await(() -> looksSettled(scene.leader().status()));
            assertThat(scene.leader().moves()).isEmpty();

            int mostPending = 0;
            for (long ns = 0; ns < 120 * SECOND; ns += 20 * MS) {
                scene.world.scheduler().runFor(20 * MS);
                int pending = scene.leader().status().movesPending();
                assertThat(scene.leader().moves())
                        .filteredOn(step -> step.state() == Step.State.PENDING)
                        .hasSize(pending);
                mostPending = Math.max(mostPending, pending);
            }

            assertThat(mostPending).isPositive();
            assertThat(scene.leader().moves()).map(MoveView::state).containsOnly(Step.State.COMPLETED);
            assertThat(scene.leader().status().workers()).allMatch(worker -> worker.bins() > 0);
            assertThat(outputOfAllLanes(scene))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, EVENTS)
                            .mapToObj(key -> "v" + key + " 1")
                            .toList());
        }
    }

    @Test
    void oneThatGotItsShareByATakeoverStaysEmptyOnceAnOperatorMovesItsBinsAway() {
        try (Scene scene = new Scene(Setup.standard(3, 1).withStandbys(0), LANES)) {
            scene.pass(15);
            Node returning = scene.cluster.workers().get(1);
            returning.kill();
            scene.pass(5);
            returning.start();
            scene.pass(3);
            scene.cluster.workers().getLast().kill();
            scene.pass(60);
            assertThat(scene.leader().status().workers())
                    .filteredOn(StatusView.WorkerView::alive)
                    .hasSize(2)
                    .allMatch(worker -> worker.bins() > 0);
            assertThat(scene.leader().moves()).isEmpty();

            BinSet all = BinSet.range(0, LANES);
            var _ = scene.leader().move(0, all, "w1", Tenure.AT_ONCE, Start.NOW);
            scene.pass(60);

            assertThat(scene.leader().owners()).allMatch(owner -> owner.worker().equals("w1"));
        }
    }

    /// With both restarted, each gets its share by a takeover. With one, it is refilled.
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNewLeaderDoesNotRefillOneThatAnOperatorHasEmptied(int restarted) {
        try (Scene scene = new Scene(Setup.standard(2, 1), LANES)) {
            scene.pass(15);
            List<? extends Node> returning = scene.cluster.workers().subList(0, restarted);
            returning.forEach(Node::kill);
            scene.pass(restarted == 1 ? 10 : 0);
            returning.forEach(Node::start);
            scene.pass(60);
            assertThat(scene.leader().status().workers()).hasSize(2).allMatch(worker -> worker.bins() > 0);
            var _ = scene.leader().move(0, BinSet.range(0, LANES), "w1", Tenure.AT_ONCE, Start.NOW);
            scene.pass(20);
            assertThat(scene.leader().owners()).allMatch(owner -> owner.worker().equals("w1"));

            scene.cluster.leaders().forEach(Node::kill);
            scene.pass(60);

            assertThat(scene.leader().owners()).allMatch(owner -> owner.worker().equals("w1"));
        }
    }

    @Test
    void aRebalanceForLaterDoesNotTakeTheRefillsPlace() {
        try (Scene scene = new Scene(Setup.standard(2, 1), LANES)) {
            scene.pass(15);
            Node returning = scene.cluster.workers().getFirst();
            returning.kill();
            scene.pass(10);
            returning.start();
            scene.pass(5);
            assertThat(scene.leader().status().workers()).anyMatch(worker -> worker.bins() == 0);
            var _ = scene.leader().rebalance(Start.at(scene.world.scheduler().wallMs() + 8 * 3_600_000));

            scene.pass(60);

            assertThat(scene.leader().status().workers()).hasSize(2).allMatch(worker -> worker.bins() > 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatIsCancelledBeforeItsStart(boolean isOnlySaved) {
        try (Scene scene = new Scene(Setup.standard(2, 1), LANES)) {
            scene.pass(15);
            Node returning = scene.cluster.workers().getFirst();
            returning.kill();
            scene.pass(10);
            returning.start();
            scene.pass(5);
            var plan = scene.leader()
                    .rebalance(
                            isOnlySaved
                                    ? Start.SAVE
                                    : Start.at(scene.world.scheduler().wallMs() + 4_000));
            scene.pass(1);
            var _ = scene.leader().cancel(plan.resultNow().id());

            scene.pass(60);

            assertThat(scene.leader().status().workers())
                    .hasSize(2)
                    .filteredOn(worker -> worker.bins() == 0)
                    .as("the workers without bins")
                    .isEmpty();
        }
    }

    /// The plan is the operator's own rebalance, or else the refill.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatIsCancelledUnderWayIsNotMadeAgain(boolean isOperators) {
        try (Scene scene = new Scene(withSlowStore(Setup.standard(2, 1).withStandbys(0)), LANES)) {
            IntStream.range(0, EVENTS).forEach(key -> scene.send("key" + key, "v" + key));
            scene.pass(30);
            Node returning = scene.cluster.workers().getFirst();
            returning.kill();
            scene.pass(30);
            returning.start();
            scene.pass(5);
            if (isOperators) {
                var _ = scene.leader().rebalance(Start.NOW);
            }
            scene.await(() -> scene.leader().moves().stream().anyMatch(step -> step.startedMs() != null));
            var _ = scene.leader().cancel(scene.leader().plans().getLast().id());

            scene.pass(60);

            assertThat(scene.leader().plans()).hasSize(1);
            assertThat(scene.leader().status().workers()).anyMatch(worker -> worker.bins() == 0);
        }
    }

    private static List<String> outputOfAllLanes(Scene scene) {
        return IntStream.range(0, LANES)
                .mapToObj(lane -> scene.world.brokers().partition(new Partition("out", lane)))
                .flatMap(sink -> sink.records().stream())
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    /// What the trial waits for before its last look.
    private static boolean looksSettled(StatusView status) {
        return status.running()
                && status.movesPending() == 0
                && status.workers().size() == 4
                && status.workers().stream().allMatch(StatusView.WorkerView::alive);
    }

    private static Setup withSlowStore(Setup setup) {
        return new Setup(
                setup.workers(),
                setup.threads(),
                setup.coordinators(),
                setup.worker(),
                setup.coordinator(),
                new StateHabits(false, 3 * SECOND, 0, 4, Integer.MAX_VALUE),
                setup.delayUs(),
                setup.batchRecords());
    }
}
