package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One bin's owner is late, and its standby gets another result for one input. The job answers each event in a sink,
/// and passes it to a later stage that neither of the two owns.
class HedgedCopiesTest {
    private static final String INPUT = "input";
    private static final String DRIFTED = INPUT + " and more";
    /// It sends the later stage nothing.
    private static final String SILENT = "silent";
    /// A sound copy sends it more records than an owner keeps the digests of.
    private static final String FLOOD = "flood";

    private static final long WINDOW_MS = 5_000;

    private enum Outcome {
        SOUND,
        DRIFTING,
        OMITTING,
        FAILING
    }

    /// What the copies that run now make of the input on its way to the later stage.
    private Outcome copies = Outcome.SOUND;

    private boolean doWindowsFail;
    private Scene scene;
    private LaneLedger ledger;
    private Node owner;
    private Node standby;
    private String key;

    private final class Rekeying implements Job {
        @Override
        public String name() {
            return "job";
        }

        @Override
        public void define(Flow flow, Params params) {
            var in = flow.source("in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA);
            in.sink("out", Codecs.strings());
            in.window("count", Windows.tumbling(Duration.ofMillis(WINDOW_MS)), Aggregate.count())
                    .map(_ -> closed())
                    .sink("windows", Codecs.strings());
            in.flatMap("pass", HedgedCopiesTest.this::passOn)
                    .keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings())
                    .sink("later", Codecs.strings());
        }
    }

    private String closed() {
        scene.world.scheduler().spend(MS / 10);
        if (doWindowsFail) {
            throw new Error("a window that breaks the job");
        }
        return "closed";
    }

    private List<String> passOn(String value) {
        return switch (value) {
            case INPUT -> outcome();
            case SILENT -> List.of();
            case FLOOD -> copies == Outcome.SOUND ? Collections.nCopies(70_000, "") : List.of();
            default -> List.of(value);
        };
    }

    private List<String> outcome() {
        return switch (copies) {
            case SOUND -> List.of(INPUT);
            case DRIFTING -> List.of(DRIFTED);
            case OMITTING -> List.of();
            case FAILING -> throw new Error("an input near a limit");
        };
    }

    private void start(int format) {
        JobSpec spec = new JobSpec(1, 8, 1, 1, "secret", Map.of(), format);
        scene = new Scene(
                Setup.standard(4, 1).withStandbys(1), new Layout(Flow.graphOf(new Rekeying(), Map.of()), spec));
        if (format < Formats.NEWEST) {
            scene.cluster.holdFormat();
        }
        ledger = scene.watchLedger();
        scene.pass(15);
        scene.send("k0", "first");
        scene.pass(8);
        List<History.Span> owners = scene.leader().owners();
        Node receiver = scene.cluster.workers().stream()
                .filter(node -> owners.stream()
                        .anyMatch(span -> span.stage() > 0
                                && span.worker().equals(node.machine().name())))
                .findAny()
                .orElseThrow();
        key = IntStream.range(0, 100)
                .mapToObj(number -> "k" + number)
                .filter(each -> !holdersOf(each).contains(receiver))
                .findFirst()
                .orElseThrow();
        owner = scene.cluster
                .writer(ledger.status(binOf(key)).head().writer().id())
                .node();
        standby = holdersOf(key).stream()
                .filter(node -> !node.equals(owner))
                .findAny()
                .orElseThrow();
    }

    private int binOf(String name) {
        byte[] bytes = name.getBytes(UTF_8);
        return scene.world.layout().stage(0).binOf(KeyHash.of(bytes, 0, bytes.length));
    }

    private List<Node> holdersOf(String name) {
        return ledger.status(binOf(name)).pins().keySet().stream()
                .<Node>map(writer -> scene.cluster.writer(writer).node())
                .toList();
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    /// Other events move the lane's time on meanwhile.
    private void passMs(int spanMs) {
        passMs(spanMs, "other");
    }

    private void passMs(int spanMs, String value) {
        for (int ms = 0; ms < spanMs; ms += 10) {
            scene.world.scheduler().runFor(10 * MS);
            scene.send(key, value);
        }
    }

    private Runnable cutFromLedger(Node node) {
        Object partition = scene.world.brokers().partition(scene.world.layout().ledger(new LaneId(0, 0)));
        return scene.world.network().cut((from, to) -> from.equals(node.machine()) && to.equals(partition));
    }

    private List<String> inputsIn(String sink) {
        return scene.world.brokers().partition(new Partition(sink, 0)).records().stream()
                .map(record -> new String(record.payload().value(), UTF_8))
                .filter(value -> value.startsWith(INPUT))
                .toList();
    }

    private void assertInputCountsEverywhere() {
        copies = Outcome.SOUND;
        scene.pass(10);
        assertThat(ledger.rejections().total()).isZero();
        assertThat(inputsIn("out")).containsExactly(INPUT);
        assertThat(inputsIn("later")).containsExactly(INPUT);
    }

    @Test
    void anInputThatWasHedgedForIsNotRejected() {
        start(Formats.NEWEST);
        owner.machine().pause();
        scene.send(key, INPUT);
        passMs(300);
        assertThat(inputsIn("later")).containsExactly(INPUT);

        copies = Outcome.FAILING;
        owner.machine().resume();
        passMs(300);

        assertThat(inputsIn("out")).isEmpty();
        assertInputCountsEverywhere();
    }

    @Test
    void norIfItsRejectionWasAlreadyOnItsWay() {
        start(Formats.NEWEST);
        Runnable heal = cutFromLedger(owner);
        standby.machine().pause();
        copies = Outcome.FAILING;
        scene.send(key, INPUT);
        passMs(30);
        copies = Outcome.SOUND;
        standby.machine().resume();
        passMs(300);
        assertThat(inputsIn("later")).containsExactly(INPUT);

        heal.run();

        assertInputCountsEverywhere();
    }

    @Test
    void aStandbyThatHasMissedARejectionSendsNothing() {
        start(Formats.NEWEST);
        Runnable heal = cutFromLedger(standby);
        owner.machine().pause();
        scene.send(key, INPUT);
        passMs(200);
        copies = Outcome.FAILING;
        owner.machine().resume();
        scene.await(() -> ledger.rejections().total() > 0);
        owner.machine().pause();
        heal.run();
        passMs(600);

        assertThat(ledger.hedges()
                        .countOn(
                                binOf(key),
                                ledger.rejections()
                                        .kept()
                                        .iterator()
                                        .next()
                                        .input()
                                        .timeMs(),
                                true))
                .isFalse();
        owner.machine().resume();
        scene.pass(10);
        assertThat(inputsIn("out")).isEmpty();
        assertThat(inputsIn("later")).isEmpty();
    }

    private void awaitClosing(int keys) {
        scene.await(() -> scene.world.scheduler().wallMs() % WINDOW_MS == WINDOW_MS / 2);
        IntStream.range(0, keys).forEach(number -> scene.send("k" + number, "other"));
        scene.send(key, "other");
        scene.await(() -> scene.world.scheduler().wallMs() % WINDOW_MS == WINDOW_MS - 100);
    }

    /// Each worker needs 0.3 s for its own windows, and as long for those of its standbys.
    @Test
    void eventsAreHedgedForWhileWindowsClose() {
        start(Formats.NEWEST);
        awaitClosing(12_000);
        passMs(150);
        owner.machine().pause();
        scene.send(key, INPUT);
        passMs(200);

        assertThat(inputsIn("later")).containsExactly(INPUT);
    }

    @Test
    void aWindowThatHedgedEventsHavePassedCanStillBeRejected() {
        start(Formats.NEWEST);
        awaitClosing(0);
        owner.machine().pause();
        doWindowsFail = true;
        passMs(200);
        scene.send(key, INPUT);
        passMs(200);
        assertThat(inputsIn("later")).containsExactly(INPUT);

        owner.machine().resume();
        scene.pass(1);

        assertThat(ledger.rejections().total()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDriftIsReportedEvenIfItsStandbyDiesAtOnce(boolean isOwnerAhead) {
        driftAndDie(Outcome.DRIFTING, isOwnerAhead, "other", INPUT);

        assertThat(inputsIn("later")).contains(DRIFTED);
        assertThatDriftIsReported();
    }

    /// No later record's digest shows it.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsARecordThatItLeavesOut(boolean isOwnerAhead) {
        driftAndDie(Outcome.OMITTING, isOwnerAhead, SILENT, INPUT);

        assertThatDriftIsReported();
    }

    @Test
    @KnownBug(id = "hedge-1", failsWith = "the ledger has the drift")
    void soIsADriftThatTheOwnerIsFarAheadOf() {
        driftAndDie(Outcome.DRIFTING, true, SILENT, INPUT, FLOOD);

        assertThatDriftIsReported();
    }

    /// @param filler the value of the events that follow
    private void driftAndDie(Outcome standbys, boolean isOwnerAhead, String filler, String... inputs) {
        start(Formats.NEWEST);
        Runnable heal = scene.world
                .network()
                .cut((from, to) -> from.equals(owner.machine())
                        && scene.cluster.coordinators().stream()
                                .anyMatch(node -> node.machine().equals(to)));
        (isOwnerAhead ? standby : owner).machine().pause();
        List.of(inputs).forEach(input -> scene.send(key, input));
        if (isOwnerAhead) {
            passMs(30, filler);
            standby.machine().resume();
        }
        copies = standbys;
        passMs(200, filler);
        standby.kill();
        copies = Outcome.SOUND;
        owner.machine().resume();
        heal.run();
        scene.pass(3);
    }

    private void assertThatDriftIsReported() {
        assertThat(ledger.hasDrifted()).as("the ledger has the drift").isTrue();
        assertThat(scene.problems()).anyMatch(problem -> problem.contains("than a standby has sent"));
    }

    @Test
    void aJobThatHasDriftedWaitsForTheOwner() {
        start(Formats.NEWEST);
        standby.machine().pause();
        scene.send(key, INPUT);
        passMs(30);
        copies = Outcome.DRIFTING;
        standby.machine().resume();
        scene.pass(8);
        assertThat(ledger.hasDrifted()).isTrue();
        copies = Outcome.SOUND;
        // The bin whose standby has drifted would not be hedged for anyway.
        standby.kill();
        standby.start();
        scene.pass(40);

        assertThatLaterStageWaits();
    }

    @Test
    void soDoesOneThatAnOlderNodeKeepsAtItsFormat() {
        start(Formats.SIXTH);

        assertThatLaterStageWaits();
    }

    private void assertThatLaterStageWaits() {
        List<String> before = inputsIn("later");
        owner.machine().pause();
        scene.send(key, INPUT);
        passMs(600);
        assertThat(inputsIn("later")).isEqualTo(before);

        owner.machine().resume();
        scene.pass(1);
        assertThat(inputsIn("later")).hasSize(before.size() + 1);
    }
}
