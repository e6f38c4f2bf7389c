package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job counts events, with standbys and so with rare checkpoints. Its logs go back, or seem to.
class AcceptedLossTest {
    private final Scene scene = new Scene(Setup.standard(2, 1).withStandbys(1));

    @BeforeEach
    void start() {
        scene.pass(15);
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void nothingIsRepeatedOnceTheRightDiskIsBack() {
        send("a");
        Sighting missed = new Logbook(scene.world.logbook().entries())
                .expected().stream()
                        .filter(seen -> seen.partition().equals(scene.source.name()))
                        .findFirst()
                        .orElseThrow();
        send("b", "c");
        stopAll();
        List<Logbook.Entry> entries = new ArrayList<>(scene.world.logbook().entries());
        entries.add(new Logbook.Found(0, 0, missed));
        scene.world.logbook().putBack(entries);
        startAll();

        scene.acceptLosses();
        send("d");

        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "d 4");
        assertThat(new Logbook(scene.world.logbook().entries())
                        .page(scene.world.layout().lanes().getFirst()))
                .as("no forwarded copy gets a new origin")
                .satisfies(page -> assertThat(page.footing().rewinds().all()).isEmpty());
    }

    @Test
    void aStoreThatIsPutBackGetsItsAcceptanceAgain() {
        send("a");
        lose(() -> send("lost"));
        List<Logbook.Entry> backup = scene.world.logbook().entries();
        scene.acceptLosses();
        send("b");

        stopAll();
        scene.world.logbook().putBack(backup);
        startAll();
        send("c");

        assertThat(scene.output()).endsWith("b 2", "c 3");
        assertThat(scene.leader().losses()).map(Loss::acceptedMs).hasSize(1).doesNotContainNull();
        assertThat(new Logbook(scene.world.logbook().entries()).acceptances()).isOne();
    }

    @Test
    void theOutputOfSurvivingInputIsNotSentAgain() {
        send("a", "b");
        lose(() -> send("lost"));
        send("c");

        scene.acceptLosses();

        assertThat(scene.output()).containsExactly("a 1", "b 2", "lost 3", "c 3");
    }

    @Test
    void binsThatALossStoppedUnnoticedGoOnOnceThatIsAccepted() {
        IntStream.range(0, 20).forEach(key -> scene.send("other" + key, "other" + key));
        send("a");
        long end = scene.source.end();
        scene.send("key", "lost");
        scene.await(() -> scene.output().contains("lost 2"));
        stopAll();
        scene.world.brokers().goBack(scene.source, end);
        scene.send("key", "b");
        startAll();
        send("c");
        assertThat(scene.output()).endsWith("lost 2");
        assertThat(scene.leader().losses()).singleElement().asString().contains("no longer gives the output");

        scene.acceptLosses();

        assertThat(scene.output()).doesNotHaveDuplicates().hasSize(24).endsWith("lost 2", "b 2", "c 3");
    }

    @Test
    void oneAcceptanceDoesForAStoppedBinWhoseOutputHasExpired() {
        IntStream.range(0, 20).forEach(key -> scene.send("other" + key, "other" + key));
        scene.pass(15);
        long end = scene.source.end();
        scene.send("key", "lost");
        scene.await(() -> scene.output().contains("lost 1"));
        stopAll();
        scene.world.brokers().goBack(scene.source, end);
        scene.send("key", "b");
        startAll();
        assertThat(scene.leader().losses()).singleElement().asString().contains("no longer gives the output");
        scene.expireSinks();

        scene.acceptLosses(new Recovery.KeepState(Map.of()));
        send("c");

        assertThat(scene.leader().losses()).map(Loss::acceptedMs).hasSize(1).doesNotContainNull();
        assertThat(scene.output()).endsWith("b 1", "c 2");
        assertThat(scene.output().stream()
                        .filter(output -> binOf(output.substring(0, output.indexOf(" "))) != binOf("key")))
                .as("the output of other bins")
                .hasSizeGreaterThan(10)
                .doesNotHaveDuplicates();
    }

    private int binOf(String key) {
        byte[] bytes = key.getBytes(UTF_8);
        return scene.world.layout().stage(0).binOf(KeyHash.of(bytes, 0, bytes.length));
    }

    @Test
    void aSinksLostOutputIsSentAgainThoughLaterOutputHasReachedIt() {
        send("a");
        long end = scene.sink.end();
        send("b", "c");
        loseJustBefore(scene, scene.sink, end, "d");

        scene.acceptLosses();

        assertThat(scene.output()).containsExactly("a 1", "d 4", "b 2", "c 3", "d 4");
    }

    @Test
    void aBridgeCopiesAgainWhatItsHomeLaneHasLost() {
        assertThat(outputAfterLostCopies(false)).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void anEventThatIsCopiedAgainHasOneOutput() {
        demandOneOutputOfALostCopy(false);
    }

    @Test
    void anEventThatIsCopiedAgainHasOneOutputThoughItsOwnerHasEnded() {
        demandOneOutputOfALostCopy(true);
    }

    /// Only the lost copy knew when it had arrived, so the second gives it another time.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateEventThatIsCopiedAgainCountsOnceInALaterStage(boolean doWorkersEnd) {
        try (Scene bridged = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            String key = keyOfFirstLane(bridged);
            bridged.pass(15);
            long end = home.end();
            bridged.pass(15);
            bridged.source.setClock(ms -> ms - 3_000);
            bridged.send(key, "late");
            bridged.source.setClock(ms -> ms);
            bridged.pass(10);
            goBack(bridged, home, end, doWorkersEnd);

            bridged.acceptLosses();
            bridged.send(key, "last");
            bridged.pass(10);

            assertThat(bridged.output()).containsOnly("late 1", "last 2").endsWith("last 2");
        }
    }

    @Test
    void theFirstAnswerToALateEventWhoseCopyIsLostIsListedAndSuperseded() {
        try (Scene bridged = Scene.bridged(Setup.standard(2, 1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            bridged.pass(15);
            long end = home.end();
            bridged.pass(15);
            bridged.source.setClock(ms -> ms - 3_000);
            bridged.send("key", "late");
            bridged.source.setClock(ms -> ms);
            bridged.pass(10);
            goBack(bridged, home, end, true);

            bridged.acceptLosses();

            assertThat(bridged.output()).containsExactly("late 1", "late 1");
            long first = bridged.sink.records().getFirst().offset();
            assertThat(requireNonNull(bridged.leader().losses().getLast().outcome())
                            .abandoned())
                    .anyMatch(sent -> sent.sink().equals(bridged.sink.name())
                            && sent.offsets().contains(first));
            var positions = bridged.sink.records().stream()
                    .map(each -> OutputPosition.read(
                            Slice.of(each.payload().headers().get(OutputPosition.HEADER))))
                    .toList();
            assertThat(positions).extracting(OutputPosition::ordinal).containsOnly(0L);
            assertThat(positions.getLast().generation())
                    .isGreaterThan(positions.getFirst().generation());
        }
    }

    private static void demandOneOutputOfALostCopy(boolean doWorkersEnd) {
        try (Scene bridged = Scene.bridged(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            bridged.pass(15);
            long end = home.end();
            bridged.source.setClock(ms -> ms + 5_000);
            bridged.send("key", "ahead");
            bridged.source.setClock(ms -> ms);
            bridged.pass(20);
            goBack(bridged, home, end, doWorkersEnd);

            bridged.acceptLosses();

            assertThat(bridged.output()).contains("ahead 1");
            assertThat(bridged.output())
                    .as("the outputs of an event that is copied again")
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aBridgesLostCopiesCountThoughALaterOneHasReachedTheirLane() {
        assertThat(outputAfterLostCopies(true)).containsExactly("a 1", "b 2", "next 3", "c 4");
    }

    @Test
    void copiesThatSurvivedCountThoughTheirOriginalsAreGone() {
        try (Scene bridged = Scene.bridged(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            bridged.pass(15);
            bridged.send("key", "a");
            bridged.pass(10);
            bridged.source.trim(bridged.source.end());
            long end = home.end();
            bridged.send("key", "b");
            bridged.pass(10);
            loseJustBefore(bridged, home, end, "next");

            bridged.acceptLosses();
            bridged.send("key", "c");
            bridged.pass(10);

            assertThat(bridged.output()).containsExactly("a 1", "b 2", "next 3", "c 4");
        }
    }

    @Test
    void anOlderJobsLostCopiesAreAccepted() {
        try (Scene bridged = Scene.bridged(Setup.standard(2, 1).withStandbys(1), Formats.THIRD)) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            bridged.pass(15);
            bridged.send("key", "a");
            bridged.pass(10);
            bridged.source.trim(bridged.source.end());
            long end = home.end();
            bridged.send("key", "b");
            bridged.pass(10);
            loseJustBefore(bridged, home, end, "next");

            bridged.pass(20);
            bridged.acceptLosses(new Recovery.KeepState(Map.of(home.name().toString(), end)));

            assertThat(bridged.output()).containsExactly("a 1", "b 2", "next 3");
        }
    }

    @Test
    void noUpgradeIsTakenWhileTheClustersLedgerMayLackOne() {
        SimPartition ledger =
                scene.world.brokers().partition(scene.world.layout().clusterLedger());
        long end = ledger.end();
        scene.cluster.coordinators().forEach(Node::kill);
        scene.cluster.coordinators().forEach(Node::start);
        scene.pass(10);
        stopAll();
        scene.world.brokers().goBack(ledger, end);
        startAll();

        assertThatThrownBy(() -> scene.leader().upgrade(JobVersion.FIRST + 1, "next", 0))
                .hasMessageContaining("accept-loss");
    }

    @Test
    void aFrontierSinceTheLossDoesNotMakeALaterStageCountTwice() {
        try (Scene bridged = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            String key = keyOfFirstLane(bridged);
            bridged.pass(15);
            bridged.send(key, "first");
            bridged.pass(10);
            long end = home.end();
            bridged.send(key, "copied twice");
            bridged.pass(10);
            Stored.Payload frontier = home.records().getLast().payload();
            bridged.world.brokers().goBack(home, end);
            home.produce(frontier);
            bridged.pass(10);

            bridged.acceptLosses();
            bridged.send(key, "last");
            bridged.pass(10);

            assertThat(bridged.output()).containsExactly("first 1", "copied twice 2", "last 3");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterStageCountsOnceWhatIsCopiedAgain(boolean doWorkersEnd) {
        try (Scene bridged = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            SimPartition exchange = bridged.world.input(new LaneId(1, 0));
            String key = keyOfFirstLane(bridged);
            bridged.pass(15);
            bridged.send(key, "first");
            bridged.pass(10);
            long end = home.end();
            bridged.pass(1);
            bridged.send(key, "copied twice");
            bridged.await(() -> exchange.records().stream()
                            .filter(record -> record.payload().key() != null)
                            .count()
                    == 2);
            goBack(bridged, home, end, doWorkersEnd);

            bridged.acceptLosses();
            bridged.send(key, "last");
            bridged.await(() -> bridged.output().stream().anyMatch(output -> output.startsWith("last")));

            assertThat(bridged.output()).as("the later stage's count").endsWith("last 3");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterStageCountsLateInputThatFollowsLostCopies(boolean doWorkersEnd) {
        try (Scene bridged = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            String key = keyOfFirstLane(bridged);
            bridged.pass(15);
            bridged.send(key, "first");
            bridged.pass(10);
            long end = home.end();
            bridged.send(key, "copied twice");
            bridged.pass(20);
            goBack(bridged, home, end, doWorkersEnd);
            bridged.source.setClock(ms -> ms - 15_000);
            bridged.send(key, "late");
            bridged.source.setClock(ms -> ms);

            bridged.acceptLosses();
            bridged.send(key, "last");
            bridged.pass(10);

            assertThat(bridged.output()).containsExactly("first 1", "copied twice 2", "late 3", "last 4");
        }
    }

    @Test
    void aLaterStageCountsInputThatIsLateByLittleThoughItsSenderHasEnded() {
        try (Scene bridged = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            String key = keyOfFirstLane(bridged);
            bridged.pass(15);
            bridged.send(key, "first");
            bridged.pass(10);
            long end = home.end();
            bridged.pass(10);
            long stampMs = bridged.world.scheduler().wallMs();
            bridged.send(key, "copied twice");
            bridged.await(() -> bridged.output().size() == 2);
            goBack(bridged, home, end, true);
            bridged.source.setClock(_ -> stampMs);
            bridged.send(key, "late");
            bridged.source.setClock(ms -> ms);

            bridged.acceptLosses();

            assertThat(bridged.output()).as("input that is late by little").endsWith("late 3");
        }
    }

    private static void goBack(Scene scene, SimPartition partition, long end, boolean doWorkersEnd) {
        List<WorkerNode> ended = doWorkersEnd ? scene.cluster.workers() : List.of();
        ended.forEach(Node::kill);
        scene.world.brokers().goBack(partition, end);
        scene.pass(5);
        ended.forEach(Node::start);
        scene.pass(5);
    }

    static String keyOfFirstLane(Scene scene) {
        return IntStream.range(0, 100)
                .mapToObj(number -> ("key" + number).getBytes(UTF_8))
                .filter(name -> scene.world.layout().stage(0).laneOf(KeyHash.of(name, 0, name.length)) == 0)
                .map(name -> new String(name, UTF_8))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> outputAfterLostCopies(boolean isFlowing) {
        try (Scene bridged = Scene.bridged(Setup.standard(2, 1).withStandbys(1))) {
            SimPartition home = bridged.world.input(new LaneId(0, 0));
            bridged.pass(15);
            bridged.send("key", "a");
            bridged.pass(10);
            long end = home.end();
            bridged.send("key", "b");
            bridged.pass(20);
            if (isFlowing) {
                loseJustBefore(bridged, home, end, "next");
            } else {
                bridged.world.brokers().goBack(home, end);
                bridged.pass(10);
            }
            bridged.acceptLosses();
            bridged.send("key", "c");
            bridged.pass(10);
            return bridged.output();
        }
    }

    /// The partition goes back while the record that an event causes there is on its way.
    static void loseJustBefore(Scene scene, SimPartition partition, long end, String event) {
        scene.send("key", event);
        scene.await(() -> new String(partition.records().getLast().payload().value(), UTF_8).startsWith(event));
        Stored.Payload next = partition.records().getLast().payload();
        scene.world.brokers().goBack(partition, end);
        partition.produce(next);
        scene.pass(10);
    }

    @Test
    void inputSinceTheLossCountsThoughItsBrokersClockWasSetBack() {
        send("a");
        long end = scene.source.end();
        send("lost", "lost", "lost");
        scene.pass(700);
        scene.world.brokers().goBack(scene.source, end);
        scene.source.setClock(ms -> ms - 3_600_000);
        send("b");
        scene.source.setClock(ms -> ms);

        scene.acceptLosses();

        assertThat(scene.output())
                .as("input since the loss")
                .containsExactly("a 1", "lost 2", "lost 3", "lost 4", "b 2");
    }

    @Test
    void aLossAfterAStoredLandmarkIsReportedThoughEveryProcessHasEnded() {
        long end = scene.source.end();
        send("lost");
        stopAll();
        scene.world.brokers().goBack(scene.source, end);

        startAll();

        assertThat(scene.leader().losses()).singleElement().asString().contains("in-0 has lost records");
    }

    @Test
    void outputThatASinkHasLostIsSentAgain() {
        long end = scene.sink.end();
        send("a");
        scene.pass(700);
        scene.world.brokers().goBack(scene.sink, end);
        scene.pass(10);

        scene.acceptLosses();

        assertThat(scene.output()).as("output from before the checkpoint").containsExactly("a 1");
    }

    @Test
    void aMisplacedEventWhoseCopyIsLostCountsOnce() {
        demandOneCountOfAMisplacedEvent(false);
    }

    @Test
    void aMisplacedEventWhoseCopyIsLostCountsOnceThoughItsOwnerHasEnded() {
        demandOneCountOfAMisplacedEvent(true);
    }

    @Test
    void aMisplacedEventWhoseCopyIsLostCountsThoughALaterOneHasReachedItsLane() {
        demandTheCountAfterALaterCopy(false);
    }

    @Test
    void soDoesItIfStateIsKept() {
        demandTheCountAfterALaterCopy(true);
    }

    private static void demandTheCountAfterALaterCopy(boolean keepsState) {
        try (Scene wide = new Scene(Setup.standard(2, 1).withStandbys(1), 2)) {
            SimPartition other = wide.world.input(new LaneId(0, 1));
            String key = keyOfFirstLane(wide);
            Consumer<String> misplace = value -> {
                other.produce(new Stored.Payload(key.getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
                wide.await(() -> wide.output().stream().anyMatch(output -> output.startsWith(value)));
            };
            wide.pass(15);
            misplace.accept("first");
            long end = wide.source.end();
            misplace.accept("lost");
            misplace.accept("later");
            Stored.Payload later = wide.source.records().stream()
                    .map(Stored::payload)
                    .filter(payload -> payload.key() != null)
                    .toList()
                    .getLast();
            wide.cluster.workers().forEach(Node::kill);
            wide.world.brokers().goBack(wide.source, end);
            wide.source.produce(later);
            wide.cluster.workers().forEach(Node::start);
            wide.pass(20);

            wide.acceptLosses(keepsState ? Recovery.KeepState.parse("in-0=" + end) : Recovery.GO_BACK);
            wide.send(key, "last");
            wide.pass(10);

            assertThat(wide.output()).anyMatch(output -> output.startsWith("last"));
            assertThat(wide.output()).as("the count after a later copy").endsWith("last 4");
        }
    }

    private static void demandOneCountOfAMisplacedEvent(boolean doWorkersEnd) {
        try (Scene wide = new Scene(Setup.standard(2, 1), 2)) {
            wide.pass(15);
            byte[] key = keyOfFirstLane(wide).getBytes(UTF_8);
            long end = wide.source.end();
            wide.world.input(new LaneId(0, 1)).produce(new Stored.Payload(key, "stray".getBytes(UTF_8), Map.of()));
            wide.await(() -> !wide.output().isEmpty());
            List<WorkerNode> ended = doWorkersEnd ? wide.cluster.workers() : List.of();
            ended.forEach(Node::kill);
            wide.world.brokers().goBack(wide.source, end);
            wide.send(new String(key, UTF_8), "new");
            ended.forEach(Node::start);
            wide.pass(20);

            wide.acceptLosses();

            assertThat(wide.output()).as("a misplaced event that survives").containsExactly("stray 1", "new 2");
        }
    }

    private void send(String... values) {
        for (String value : values) {
            scene.send("key", value);
            scene.pass(5);
        }
    }

    private void lose(Runnable input) {
        long end = scene.source.end();
        input.run();
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
    }

    private void stopAll() {
        scene.cluster.nodes().forEach(Node::kill);
    }

    private void startAll() {
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);
    }
}
