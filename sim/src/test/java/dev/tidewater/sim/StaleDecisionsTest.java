package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A timer breaks the job only because of an event, which Kafka then loses.
@Tag("slow")
class StaleDecisionsTest {
    private static final ValueState<String> LAST = new ValueState<>("last", Codecs.strings());

    private final Guard guard = Guard.ofThisThread();
    private boolean hangs;
    private boolean isMended;
    private boolean feedsAnotherStage;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTimerRunsAfterAll(boolean isInLaterStage) {
        try (Scene scene = scene(isInLaterStage)) {
            scene.pass(70);
            long end = spoilTimer(scene, 8);
            scene.await(() -> rejected(scene) == 1);

            lose(scene, end);

            assertThat(scene.standing()).containsExactly("timer in 8", "fired");
            assertThat(scene.problems()).isEmpty();
        }
    }

    @Test
    void soItDoesIfItWasParked() {
        hangs = true;
        try (Scene scene = scene(false)) {
            scene.pass(70);
            long end = spoilTimer(scene, 8);
            scene.await(() -> scene.leader().parkedBins().views().stream()
                    .anyMatch(input -> input.state() == StuckView.State.PARKED));

            lose(scene, end);

            assertThat(scene.standing()).containsExactly("timer in 8", "fired");
            assertThat(scene.problems()).isEmpty();
        }
    }

    /// Only the ledger has the first decision, and output counts on it.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDecisionFromBeforeTheLossStillHolds(boolean isInLaterStage) {
        try (Scene scene = scene(isInLaterStage)) {
            scene.pass(70);
            spoilTimer(scene, 3);
            scene.pass(5);
            scene.send("key", "good");
            scene.pass(60);
            long end = spoilTimer(scene, 8);
            scene.await(() -> rejected(scene) == 2);

            lose(scene, end);

            assertThat(scene.standing()).containsExactly("timer in 3", "bad", "good", "timer in 8", "fired");
            assertThat(scene.problems()).isEmpty();
        }
    }

    /// A point takes in the decisions that come in the second after its seal. A first run finds that second.
    @Test
    void soIsOneThatAPointHasThoughItsCauseCameAfterTheSeal() {
        long sealedMs;
        try (Scene scene = scene(false)) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.pass(5);
            scene.send("key", "good");
            scene.pass(390);
            sealedMs = points(scene).mapToLong(RestorePoint::takenMs).max().orElseThrow();
        }
        try (Scene scene = scene(false)) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.pass(5);
            scene.send("key", "good");
            scene.await(() -> scene.world.scheduler().wallMs() >= sealedMs - 600);
            scene.send("key", "timer in 1");
            scene.await(() -> scene.world.scheduler().wallMs() >= sealedMs + 200);
            long end = scene.source.end();
            scene.send("key", "bad");
            scene.pass(3);
            assertThat(points(scene))
                    .anyMatch(point ->
                            point.footing(new LaneId(0, 0)).rejections().total() == 1);

            lose(scene, end);

            assertThat(scene.standing()).containsExactly("good", "timer in 1", "fired");
        }
    }

    /// Kafka loses the timer's event too, which only the kept checkpoint still holds.
    @Test
    void soIsOneAfterACheckpointThatIsKept() {
        try (Scene scene = scene(Setup.standard(1, 1).withCheckpointInterval(100_000), false)) {
            scene.pass(5);
            long end = scene.source.end();
            scene.send("key", "timer in 160");
            scene.pass(158);
            scene.send("key", "bad");
            scene.await(() -> rejected(scene) == 1);

            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            scene.acceptLosses(new Recovery.KeepState(Map.of("in-0", end)));

            assertThat(scene.standing()).containsExactly("timer in 160", "fired");
            assertThat(scene.problems()).isEmpty();
        }
    }

    /// The store has lost its restore points, and the job's start serves only its first acceptance.
    @Test
    void andSoItIsWithNoRestorePoint() {
        assertThat(standingWithNoRestorePoint()).containsExactly("good", "timer in 160", "fired");
    }

    @Test
    @KnownBug(id = "ledger-1", failsWith = "the answers that passed through the later stage")
    void alsoInAStageThatFeedsAnother() {
        feedsAnotherStage = true;
        assertThat(standingWithNoRestorePoint())
                .as("the answers that passed through the later stage")
                .contains("fired");
    }

    private List<String> standingWithNoRestorePoint() {
        try (Scene scene = scene(Setup.standard(1, 1).withCheckpointInterval(100_000), false)) {
            scene.send("other", "good");
            scene.pass(5);
            scene.world.brokers().goBack(scene.sink, 0);
            scene.pass(20);
            scene.acceptLosses();
            long end = scene.source.end();
            scene.send("key", "timer in 160");
            scene.pass(158);
            scene.send("key", "bad");
            scene.await(() -> rejected(scene) == 1);
            if (feedsAnotherStage) {
                scene.pass(1); // The later stage's time passes the timer's.
            }
            scene.cluster.coordinators().getFirst().kill();
            scene.world
                    .logbook()
                    .putBack(scene.world.logbook().entries().stream()
                            .filter(entry -> !(entry instanceof Logbook.Sealed))
                            .toList());
            scene.world.brokers().goBack(scene.source, end);
            scene.cluster.coordinators().getFirst().start();
            scene.pass(20);
            Set<String> givenUp =
                    feedsAnotherStage ? Set.of(scene.world.layout().stage(1).topic()) : Set.of();
            scene.acceptLosses(new Recovery.KeepState(Map.of("in-0", end), givenUp));
            return scene.standing();
        }
    }

    private static Stream<RestorePoint> points(Scene scene) {
        return scene.world.logbook().entries().stream()
                .filter(RestorePoint.class::isInstance)
                .map(RestorePoint.class::cast);
    }

    @Test
    void aDecisionStandsIfOnlyOutputIsLost() {
        try (Scene scene = scene(false)) {
            scene.pass(70);
            spoilTimer(scene, 3);
            scene.await(() -> rejected(scene) == 1);
            isMended = true;

            scene.world.brokers().goBack(scene.sink, 0);
            scene.send("key", "good");
            scene.pass(20);
            scene.acceptLosses();

            assertThat(scene.standing()).containsExactly("timer in 3", "bad", "good");
        }
    }

    @Test
    void anInputThatWasParkedBeforeALossOfOutputIsSkippedWithoutForce() {
        hangs = true;
        try (Scene scene = scene(false)) {
            scene.pass(70);
            spoilTimer(scene, 3);
            scene.await(() -> scene.leader().parkedBins().views().stream()
                    .anyMatch(input -> input.state() == StuckView.State.PARKED));
            scene.world.brokers().goBack(scene.sink, 0);
            scene.pass(20);
            scene.acceptLosses();
            scene.pass(30);

            var _ = scene.leader()
                    .parkedBins()
                    .skip(List.of(scene.leader().status().stuck().getFirst().id()));
            scene.pass(20);

            assertThat(rejected(scene)).isOne();
            assertThat(scene.standing()).containsExactly("timer in 3", "bad");
        }
    }

    /// The logbook tells of a loss, but the log has every record.
    @Test
    void soItDoesOnceTheRightDiskIsBack() {
        try (Scene scene = scene(false)) {
            scene.pass(70);
            spoilTimer(scene, 3);
            scene.await(() -> rejected(scene) == 1);
            isMended = true;
            scene.send("key", "good");
            scene.pass(20);

            scene.cluster.coordinators().getFirst().kill();
            List<Logbook.Entry> entries = new ArrayList<>(scene.world.logbook().entries());
            Sighting missed = new Logbook(entries)
                    .expected().stream()
                            .filter(seen -> seen.partition().equals(scene.source.name()))
                            .findFirst()
                            .orElseThrow();
            entries.add(new Logbook.Found(0, 0, missed));
            scene.world.logbook().putBack(entries);
            scene.cluster.coordinators().getFirst().start();
            scene.pass(20);
            scene.acceptLosses();
            scene.pass(20);

            assertThat(scene.output()).containsExactly("timer in 3", "bad", "good");
        }
    }

    /// An old loss is found when most seals of its time have been thinned out.
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 200"})
    void aRejectThatWasSentAgainCountsOnceIfOnlyLaterInputIsLost(boolean isInLaterStage, int lostSeconds) {
        assertThat(standingAfterResending(isInLaterStage, 6, lostSeconds)).containsExactly("frail", "good");
    }

    @Test
    void alsoIfTheLossBeginsBeforeTheNextSeal() {
        assertThat(standingAfterResending(false, 0, 0)).containsExactly("frail", "good");
    }

    /// The event has survived, but a hole has taken its cause.
    @Test
    void anEventBehindAHoleIsTriedAgain() {
        try (Scene scene = scene(false)) {
            scene.pass(70);
            long from = scene.source.end();
            scene.send("key", "bad");
            scene.pass(1);
            long to = scene.source.end();
            scene.send("key", "frail");
            scene.await(() -> rejected(scene) == 1);
            scene.cluster.nodes().forEach(Node::kill);
            isMended = true;
            scene.source.loseBetween(from, to);
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(30);
            scene.acceptLosses();
            scene.pass(20);

            assertThat(scene.standing()).containsExactly("frail");
        }
    }

    @Test
    @KnownBug(id = "brunt-2", failsWith = "the answers to a reject that was sent again at once")
    void alsoIfALaterStageHadRejectedIt() {
        assertThat(standingAfterResending(true, 0, 0))
                .as("the answers to a reject that was sent again at once")
                .containsExactly("frail", "good");
    }

    private List<String> standingAfterResending(boolean isInLaterStage, int pauseSeconds, int lostSeconds) {
        try (Scene scene = scene(isInLaterStage)) {
            scene.pass(70);
            scene.send("key", "frail");
            scene.await(() -> rejected(scene) == 1);
            isMended = true;
            scene.pass(pauseSeconds);
            scene.send("key", "frail");
            long end = scene.source.end();
            scene.send("other", "lost");
            scene.pass(5 + lostSeconds);

            lose(scene, end);
            scene.send("key", "good");
            scene.pass(5);

            assertThat(scene.problems()).isEmpty();
            return scene.standing();
        }
    }

    /// Returns the offset of the event that does the harm.
    private static long spoilTimer(Scene scene, int seconds) {
        scene.send("key", "timer in " + seconds);
        scene.pass(1);
        long end = scene.source.end();
        scene.send("key", "bad");
        return end;
    }

    private static long rejected(Scene scene) {
        return scene.leader().status().rejected().total();
    }

    private static void lose(Scene scene, long from) {
        scene.world.brokers().goBack(scene.source, from);
        scene.pass(10);
        scene.acceptLosses();
        scene.pass(20);
    }

    private Scene scene(boolean isInLaterStage) {
        return scene(Setup.standard(1, 1), isInLaterStage);
    }

    private Scene scene(Setup setup, boolean isInLaterStage) {
        JobSpec spec = new JobSpec(1, 4, 1, 1, "secret", Map.of(), Formats.NEWEST);
        return new Scene(setup, new Layout(Flow.graphOf(new Timing(isInLaterStage), Map.of()), spec));
    }

    private final class Timing implements Job, KeyedFunction<String, String, String> {
        private final boolean isInLaterStage;

        Timing(boolean isInLaterStage) {
            this.isInLaterStage = isInLaterStage;
        }

        @Override
        public String name() {
            return "job";
        }

        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings());
            var answers = (isInLaterStage ? rekeyed(events) : events).process("time", this);
            (feedsAnotherStage ? rekeyed(answers) : answers).sink("out", Codecs.strings());
        }

        private static KeyedStream<String, String> rekeyed(KeyedStream<String, String> stream) {
            return stream.keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(LAST);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            if (value.equals("frail") && !isMended) {
                throw new NoClassDefFoundError("Rare");
            }
            if (value.startsWith("timer in ")) {
                context.setTimer(context.timeMs() + 1_000 * Long.parseLong(value.substring(9)), 0);
            }
            context.put(LAST, value);
            context.emit(value);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            if ("bad".equals(context.get(LAST)) && !isMended) {
                // A failure of the machine stands in for the end of the process.
                throw hangs && guard.giveUp(new Hang("it waits", ""))
                        ? new OutOfMemoryError("Metaspace")
                        : new NoClassDefFoundError("Rare");
            }
            context.emit("fired");
        }
    }
}
