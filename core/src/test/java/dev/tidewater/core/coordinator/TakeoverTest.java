package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.frontier.Aggregator;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Part;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeTime;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TakeoverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void firstPlacementWaitsForTheExpectedWorkersAndGivesRanges(int standbys) {
        Rig rig = new Rig(
                Fixtures.layout(4, 240, 1),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(2).withStandbys(standbys));
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.run(5_000);
        assertThat(rig.leader().status().problems()).contains("the leader waits for workers to start: 1 of 2 are here");

        rig.startWriter("w1");
        rig.run(1_500);
        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.bins()).containsExactly(124, 124);
        List<LaneId> owned = List.of(new LaneId(0, 0), new LaneId(0, 1), new LaneId(1, 0));
        assertThat(rig.leader().owners().stream()
                        .filter(span -> span.worker().equals("w0"))
                        .map(span -> new LaneId(span.stage(), span.lane()))
                        .distinct())
                .containsExactlyElementsOf(owned);
        rig.run(10_000);
        assertThat(rig.writer("w0").directions.lanes())
                .containsExactlyInAnyOrderElementsOf(
                        standbys == 0 ? owned : Fixtures.layout(4, 240, 1).lanes());
    }

    @Test
    void anExchangesLaneGetsFewReadersHoweverManyWorkersThereAre() {
        Rig rig = new Rig(Fixtures.layout(4, 240, 1), CoordinatorSettings.DEFAULT.withExpectedWorkers(16));
        rig.startCoordinator("c0");
        List<StubWriter> writers = IntStream.range(0, 16)
                .mapToObj(worker -> rig.startWriter("w" + worker))
                .toList();
        rig.run(3_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(writers)
                .filteredOn(writer -> writer.directions.lanes().contains(new LaneId(1, 0)))
                .hasSize(4);
    }

    @Test
    void firstPlacementWaitsWhileWorkersKeepComingAndNoLonger() {
        Rig rig = new Rig(Fixtures.layout(4, 240, 1), CoordinatorSettings.DEFAULT.withExpectedWorkers(5));
        rig.startCoordinator("c0");
        for (int worker = 0; worker < 4; worker++) {
            rig.startWriter("w" + worker);
            rig.run(10_000);
        }
        assertThat(rig.leader().status().running()).isFalse();

        rig.run(6_000);
        assertThat(rig.bins()).containsExactly(62, 62, 62, 62);
    }

    @Test
    void silentWritersBinsAreSpreadAndRunningWithinTwoSeconds() {
        Rig rig = Rig.running(4, 0);
        rig.writer("w1").running = false;
        rig.run(2_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.worker("w1").alive()).isFalse();
        assertThat(rig.bins()).containsExactly(83, 0, 83, 82);
        assertThat(rig.topics.fenced).containsOnly(rig.writer("w1").writer.id());
    }

    @Test
    void killedWritersBinsAreRunningWithinASecond() {
        Rig rig = Rig.running(4, 0);
        rig.kill("w1");
        rig.run(800);
        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.bins()).containsExactly(83, 0, 83, 82);
    }

    @Test
    void writerThatReconnectsKeepsItsBins() {
        Rig rig = Rig.running(4, 0);
        rig.kill("w1");
        rig.writer("w1").running = true;
        rig.run(3_000);
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void whenMostLinksCloseTheSlowestToReconnectHasTheWholeTimeOut() {
        Rig rig = Rig.running(4, 0);
        List.of("w0", "w1", "w2", "w3").forEach(rig::kill);
        List.of("w0", "w2", "w3").forEach(worker -> rig.writer(worker).running = true);
        silence(rig, "w1", 1_100);
        rig.run(3_000);
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void restartedWorkerGetsItsOwnBinsBack() {
        Rig rig = Rig.running(4, 0);
        rig.writer("w1").running = false;
        rig.startWriter("w1");
        rig.run(1_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.bins()).containsExactly(62, 62, 62, 62);
    }

    @Test
    void standbyThatCannotLoadAnOldPinGetsANewOneOnce() {
        Rig rig = Rig.running(4, 1);
        Follow follow = rig.records(Follow.class).getFirst();
        Tenure tenure = rig.records(Assign.class).getFirst().tenure();
        Checkpoint later = new Checkpoint(new CheckpointId(tenure.writer().id(), 1), 9, 0, List.of(0L), List.of());
        LedgerCodec.append(
                new MemoryLog(rig.topics, tenure.writer().id(), rig.clock)
                        .appender(rig.layout.ledger(new LaneId(0, 0))),
                new Published(later, List.of(new Part(follow.bins(), tenure.generation(), CheckpointId.ORIGIN))));
        rig.run(2_000);
        assertThat(rig.records(Unfollow.class)).isEmpty();

        rig.writer(follow.writer().worker()).broken = true;
        rig.run(5_000);
        assertThat(rig.records(Unfollow.class))
                .singleElement()
                .extracting(Unfollow::bins)
                .isEqualTo(follow.bins());
        assertThat(followedBins(rig)).isEqualTo(248);
    }

    @Test
    void aBinWhoseCallHasHungGoesToAnotherWorkerThoughItsOwnIsBackAtOnce() {
        Rig rig = Rig.running(2, 0);
        Assign first = rig.records(Assign.class).getFirst();
        Writer hung = first.tenure().writer();
        int bin = first.bins().firstFrom(0);
        HungCall.Symptom hang = new HungCall.Symptom("it waited", "");
        LedgerCodec.append(
                new MemoryLog(rig.topics, 99, rig.clock).appender(rig.layout.ledger(new LaneId(0, 0))),
                new LedgerRecord.Hung(new HungCall(hung, 0, bin, 5, InputId.of(5, new byte[0]), 0, null, 0, hang)));
        rig.writer(hung.worker()).running = false;
        rig.startWriter(hung.worker());
        rig.run(2_000);

        assertThat(rig.bins()).containsExactly(123, 125);
    }

    @Test
    void andToAnotherMachineIfThereIsOne() {
        Rig rig = Rig.running(2, 0);
        rig.writers.values().forEach(writer -> writer.site = new Site("", "sick"));
        Assign first = rig.records(Assign.class).getFirst();
        Writer hung = first.tenure().writer();
        int bin = first.bins().firstFrom(0);
        rig.startWriter("near").site = new Site("", "sick");
        rig.startWriter("other").site = new Site("", "well");
        rig.run(1_000);
        HungCall.Symptom hang = new HungCall.Symptom("it waited", "");
        LedgerCodec.append(
                new MemoryLog(rig.topics, 99, rig.clock).appender(rig.layout.ledger(new LaneId(0, 0))),
                new LedgerRecord.Hung(new HungCall(hung, 0, bin, 5, InputId.of(5, new byte[0]), 0, null, 0, hang)));
        rig.kill(hung.worker());
        rig.run(2_000);

        assertThat(rig.records(Assign.class))
                .filteredOn(assign -> assign.bins().equals(BinSet.of(bin)))
                .extracting(assign -> assign.tenure().writer().worker())
                .containsExactly("other");
    }

    @Test
    void andAlsoToAWorkerOnWhichAnEarlierInputHadHung() {
        Rig rig = Rig.running(2, 0);
        Assign first = rig.records(Assign.class).getFirst();
        Writer owner = first.tenure().writer();
        Writer other = new Writer(98, owner.worker().equals("w0") ? "w1" : "w0", 0);
        int bin = first.bins().firstFrom(0);
        HungCall.Symptom hang = new HungCall.Symptom("it waited", "");
        long timeMs = 5;
        for (Writer hung : List.of(other, owner)) {
            InputId input = InputId.of(++timeMs, new byte[0]);
            LedgerCodec.append(
                    new MemoryLog(rig.topics, 99, rig.clock).appender(rig.layout.ledger(new LaneId(0, 0))),
                    new LedgerRecord.Hung(new HungCall(hung, 0, bin, timeMs, input, 0, null, 0, hang)));
        }
        rig.writer(owner.worker()).running = false;
        rig.startWriter(owner.worker());
        rig.run(2_000);

        assertThat(rig.records(Assign.class))
                .filteredOn(assign -> assign.bins().equals(BinSet.of(bin)))
                .extracting(assign -> assign.tenure().writer().worker())
                .containsExactly(other.worker());
    }

    /// The process has led in a later term, and Kafka has been put back to before that, and before the job's upgrade.
    @ParameterizedTest
    @ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
    void aFenceIsRecordedThoughTheLedgerHasGoneBack(int format) {
        Layout usual = Fixtures.layout(4, 240, 1);
        Rig rig = new Rig(
                new Layout(usual.graph(), new JobSpec(4, 240, 1, 8, "secret", Map.of(), format)),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(2).withStandbys(0));
        rig.board.reporters.beginTerm(7);
        rig.aggregator.doWork();
        rig.aggregator = new Aggregator(rig.layout, rig.board, new MemoryLog(rig.topics, 998, rig.clock), rig.clock);
        rig.startCoordinator("c0");
        List.of("w0", "w1").forEach(worker -> rig.startWriter(worker).format = Formats.OLDEST_PEER);
        rig.run(2_000);
        rig.kill("w0");
        rig.run(5_000);

        assertThat(rig.records(LedgerRecord.FormatRaised.class))
                .noneMatch(raised -> raised.format() > Formats.OLDEST_PEER);
        assertThat(rig.leader().status().binsWaiting()).isZero();
    }

    @Test
    void theWholeFenceIsRecordedOnlyOnceTheAggregatorHasForgottenItsWritersReports() {
        Rig rig = Rig.running(2, 0);
        Aggregator aggregator = rig.aggregator;
        rig.aggregatorHangs = true;
        Assign first = rig.records(Assign.class).getFirst();
        Writer owner = first.tenure().writer();
        WorkerMessage.Frontier frontier = new WorkerMessage.Frontier(1, new LaneId(0, 0), first.bins(), 5);
        aggregator.onReport(new WorkerMessage.Frontiers(List.of(frontier), List.of(), owner.id()));
        rig.writer(owner.worker()).running = false;
        rig.run(5_000);
        assertThat(fencesOfFirstLane(rig)).singleElement().matches(LedgerRecord.Fenced::sinksOnly);

        aggregator.doWork();
        rig.run(500);
        assertThat(fencesOfFirstLane(rig)).map(LedgerRecord.Fenced::sinksOnly).containsExactly(true, false);
        assertThat(rig.leader().status().running()).isTrue();
    }

    @Test
    void norBeforeTheExchangesIgnoreADeposedLeadersFrontiers() {
        Rig rig = Rig.running(2, 0);
        rig.aggregatorHangs = true;
        rig.paused.add(rig.leader());
        rig.writer("w0").running = false;
        rig.run(15_000);
        assertThat(rig.topics.of(rig.layout.ledger(new LaneId(0, 0))))
                .map(raw -> LedgerCodec.decode(raw, LedgerRecord.class))
                .anyMatch(LedgerRecord.Evicted.class::isInstance);
        assertThat(fencesOfFirstLane(rig)).singleElement().matches(LedgerRecord.Fenced::sinksOnly);

        rig.aggregatorHangs = false;
        rig.run(500);
        assertThat(fencesOfFirstLane(rig)).map(LedgerRecord.Fenced::sinksOnly).containsExactly(true, false);
        assertThat(rig.leader().status().running()).isTrue();
    }

    private static List<LedgerRecord.Fenced> fencesOfFirstLane(Rig rig) {
        return rig.topics.of(rig.layout.ledger(new LaneId(0, 0))).stream()
                .map(raw -> LedgerCodec.decode(raw, LedgerRecord.class))
                .filter(LedgerRecord.Fenced.class::isInstance)
                .map(LedgerRecord.Fenced.class::cast)
                .toList();
    }

    @Test
    void anAppendOfAnAggregatorThatHasBeenReplacedDoesNotCount() {
        Rig rig = Rig.running(2, 0);
        LaneId exchange = new LaneId(1, 0);
        Control late = new Control.TermFrontier(Long.MAX_VALUE, rig.board.reporters.term());

        rig.aggregator = new Aggregator(rig.layout, rig.board, new MemoryLog(rig.topics, 998, rig.clock), rig.clock);
        rig.run(2_000);

        ExchangeTime time = ExchangeTime.START;
        for (LogRecord record : rig.topics.of(rig.layout.stage(1).partition(0))) {
            time = time.after(Control.read(record.value(), new Signer(rig.layout.spec()), exchange));
        }
        assertThat(time.after(late)).isEqualTo(time);
        assertThat(rig.leader().status().running()).isTrue();
    }

    @Test
    void statusNamesAWorkerWhoseWritersKeepRetiring() {
        Rig rig = Rig.running(2, 0);
        Appender ledger = new MemoryLog(rig.topics, 99, rig.clock).appender(rig.layout.ledger(new LaneId(0, 0)));
        for (int i = 0; i < 3; i++) {
            assertThat(rig.leader().status().problems()).isEmpty();
            rig.writer("w0").running = false;
            LedgerCodec.append(
                    ledger,
                    new Evicted(LedgerRecord.NO_TERM, rig.writer("w0").writer.id(), "no permission"));
            rig.startWriter("w0");
            rig.run(2_000);
        }
        assertThat(rig.leader().status().problems())
                .containsExactly("w0 is evicted again and again, lately because: no permission");
        rig.run(60_000);
        assertThat(rig.leader().status().problems()).isEmpty();
    }

    private static int followedBins(Rig rig) {
        return rig.leader().status().workers().stream()
                .mapToInt(StatusView.WorkerView::followedBins)
                .sum();
    }

    @Test
    void selfEvictionInOneLedgerCountsInAll() {
        Rig rig = Rig.running(2, 0);
        long writer = rig.writer("w0").writer.id();
        LedgerCodec.append(
                new MemoryLog(rig.topics, writer, rig.clock).appender(rig.layout.ledger(new LaneId(0, 0))),
                new Evicted(LedgerRecord.NO_TERM, writer, "fenced"));
        rig.run(500);

        assertThat(rig.bins()).containsExactly(0, 248);
        assertThat(rig.writer("w0").directions.evicted()).isTrue();
    }

    @Test
    void stalledWriterIsEvictedOnlyIfOthersAreNotStalled() {
        Rig rig = Rig.running(2, 0);
        rig.writers.values().forEach(writer -> writer.logStalledMs = 2_000);
        rig.run(500);
        rig.writers.values().forEach(writer -> writer.logStalledMs = 9_000);
        rig.run(2_000);
        assertThat(rig.records(Evicted.class)).isEmpty();

        rig.writer("w1").logStalledMs = 0;
        rig.run(1_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void stalledWriterThatAllBrokersAnswerIsBorneLongerButNotForEver() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").hearsAllBrokers = true;
        rig.writer("w0").logStalledMs = 9_000;
        rig.run(5_000);
        assertThat(rig.records(Evicted.class)).isEmpty();

        rig.writer("w0").logStalledMs = 13_000;
        rig.run(1_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void stalledWriterKeepsItsBinsWhileItAdvancesInABrokersQueue() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").queuesForBroker = true;
        rig.writer("w0").logStalledMs = 60_000;
        rig.run(5_000);
        assertThat(rig.records(Evicted.class)).isEmpty();

        rig.writer("w0").queuesForBroker = false;
        rig.run(1_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void writerCutOffFromTheLogLosesItsBinsWithinThreeSeconds() {
        Rig rig = Rig.running(2, 0);
        for (int stalledMs = 100; stalledMs <= 2_700; stalledMs += 100) {
            rig.writer("w0").logStalledMs = stalledMs;
            rig.run(100);
        }
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void newLeaderDoesNotBlameWritersForTheStallThatElectedIt() {
        Rig rig = Rig.running(2, 0);
        rig.coordinators.remove(rig.leader());
        rig.writer("w0").logStalledMs = 4_000;
        rig.run(3_500);
        assertThat(rig.leader().status().term()).isEqualTo(2);
        assertThat(rig.records(Evicted.class)).isEmpty();

        rig.run(3_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void silenceIsBorneLongerWhileSeveralWorkersHaveComeBackFromOne() {
        Rig rig = Rig.running(8, 0);
        List.of("w0", "w1", "w2").forEach(worker -> silence(rig, worker, 1_200));
        silence(rig, "w3", 2_000);
        assertThat(rig.records(Evicted.class)).isEmpty();

        rig.run(31_000);
        silence(rig, "w3", 2_000);
        assertThat(rig.worker("w3").bins()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void workersThatComeBackAsNewProcessesAreNoSignOfStarvation(boolean areNew) {
        Rig rig = Rig.running(8, 0);
        for (String worker : List.of("w0", "w1", "w2")) {
            rig.writer(worker).running = false;
            rig.run(3_000);
            rig.startWriter(worker).first = areNew;
            rig.run(400);
        }
        silence(rig, "w3", 2_000);
        assertThat(rig.worker("w3").bins() == 0).isEqualTo(areNew);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void threadThatKeepsComingBackInOneProcessIsBorneLongerForAMinuteIfNoOtherMayHaveItsBins(boolean areNew) {
        Rig rig = Rig.running(3, 0);
        rig.await(rig.leader().drain("w1"));
        rig.await(rig.leader().drain("w2"));
        for (int eviction = 0; eviction < 2; eviction++) {
            rig.writer("w0").running = false;
            rig.run(3_000);
            rig.startWriter("w0").first = areNew;
            rig.run(16_000);
            assertThat(rig.worker("w0").bins()).isPositive();
        }
        silence(rig, "w0", 2_000);
        assertThat(rig.worker("w0").bins() == 0).isEqualTo(areNew);

        rig.run(60_000);
        silence(rig, "w0", 2_000);
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void otherwiseItIsDemoted(boolean areNew) {
        Rig rig = Rig.running(3, 0);
        for (int eviction = 0; eviction < 2; eviction++) {
            rig.writer("w0").running = false;
            rig.run(4_000);
            rig.startWriter("w0").first = areNew;
            rig.run(1_000);
            rig.await(rig.leader().rebalance(Start.NOW));
            rig.run(3_000);
        }
        assertThat(rig.worker("w0").bins() > 0).isEqualTo(areNew);
        assertThat(rig.worker("w0").demoted() == null).isEqualTo(areNew);
    }

    private static void silence(Rig rig, String worker, long durationMs) {
        rig.writer(worker).running = false;
        rig.run(durationMs);
        rig.writer(worker).running = true;
        rig.run(400);
    }

    @Test
    void emptyWriterIsNotGivenBinsOfEveryLane() {
        Rig rig = new Rig(Fixtures.layout(16, 1_920, 1), CoordinatorSettings.DEFAULT.withExpectedWorkers(160));
        rig.startCoordinator("c0");
        IntStream.range(0, 160).forEach(worker -> rig.startWriter("w%03d".formatted(worker)));
        rig.run(2_000);
        IntStream.range(0, 16).forEach(worker -> rig.startWriter("spare" + worker));
        IntStream.range(0, 16).forEach(lane -> rig.writer("w%03d".formatted(lane * 10 + 1)).running = false);
        rig.run(3_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.writers.values())
                .allSatisfy(writer -> assertThat(writer.directions.lanes()).hasSizeLessThanOrEqualTo(5));
    }

    @Test
    void stallOfSeveralWorkersIsBorneLongerButNotForEver() {
        Rig rig = Rig.running(8, 0);
        List<StubWriter> stalled = List.of(rig.writer("w0"), rig.writer("w1"), rig.writer("w2"));
        stalled.forEach(writer -> writer.logStalledMs = 5_000);
        rig.run(5_000);
        assertThat(rig.records(Evicted.class)).isEmpty();

        stalled.forEach(writer -> writer.logStalledMs = 13_000);
        rig.run(1_000);
        assertThat(rig.bins()).startsWith(0, 0, 0);
    }

    @Test
    void newLeaderFinishesAnUnfencedEviction() {
        Rig rig = Rig.running(3, 0);
        Coordinator first = rig.leader();
        rig.coordinators.get(first).fencesHang = true;
        rig.writer("w0").running = false;
        rig.run(2_000);
        assertThat(first.status().running()).isFalse();

        rig.coordinators.remove(first);
        rig.run(2_600);
        assertThat(rig.leader().status().running()).isTrue();
    }

    @Test
    void pausedCoordinatorsEvictNobody() {
        Rig rig = Rig.running(3, 0);
        rig.paused.addAll(rig.coordinators.keySet());
        rig.run(30_000);
        rig.paused.clear();
        rig.run(5_000);

        assertThat(rig.records(Evicted.class)).isEmpty();
        assertThat(rig.leader().status().term()).isEqualTo(1);
    }

    @Test
    void leaderThatHearsNobodyYieldsAndEvictsNobody() {
        Rig rig = Rig.running(3, 0);
        Coordinator first = rig.leader();
        rig.deaf.add(first);
        rig.run(20_000);

        assertThat(first.isLeader()).isFalse();
        assertThat(rig.leader().status().term()).isEqualTo(2);
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void commandOfALeaderCutOffFromTheLogFailsAndHasNoEffect() {
        Rig rig = Rig.running(3, 0);
        Coordinator first = rig.leader();
        rig.coordinators.get(first).cutOff();
        CompletableFuture<PlanView> drain = first.drain("w0");
        rig.run(3_000);
        rig.coordinators.get(first).heal();
        rig.run(3_000);

        assertThat(drain.exceptionNow()).isInstanceOf(RefusedException.class);
        assertThat(rig.leader()).isNotSameAs(first);
        assertThat(rig.worker("w0").draining()).isFalse();
        assertThat(rig.leader().plans()).isEmpty();
    }

    @Test
    void resumeAfterAFullStopWaitsForEveryWorkerAndIncludesANewOne() {
        Rig rig = Rig.running(3, 0);
        rig.coordinators.clear();
        rig.writers.values().forEach(writer -> writer.running = false);
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.run(6_000);
        List.of("w1", "w2", "w3").forEach(rig::startWriter);
        rig.run(2_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.bins()).containsExactly(62, 62, 62, 62);
    }

    @Test
    void fencesAreRepeated() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").running = false;
        rig.run(3_000);
        int fences = rig.topics.fenced.size();
        rig.run(3_600_000);

        assertThat(rig.topics.fenced).hasSize(2 * fences);
    }
}
