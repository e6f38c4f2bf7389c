package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Actor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Two workers stand by for each other. The job answers each event in a sink, and passes it to a later stage under a
/// key that may differ from copy to copy.
class ComparedStandbysTest {
    private static final int KEYS = 20;

    private final AtomicInteger calls = new AtomicInteger();

    /// The values whose new keys differ.
    private Predicate<String> drifts = _ -> false;

    private final class Rekeying implements Job {
        @Override
        public String name() {
            return "job";
        }

        @Override
        public void define(Flow flow, Params params) {
            var in = flow.source("in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA);
            in.sink("out", Codecs.strings());
            in.keyBy(
                            "again",
                            value -> drifts.test(value) ? "k" + calls.incrementAndGet() : "all",
                            Codecs.strings(),
                            Codecs.strings())
                    .sink("later", Codecs.strings());
        }
    }

    private Scene scene(int standbys) {
        Layout layout = new Layout(Flow.graphOf(new Rekeying(), Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        return new Scene(Setup.standard(2, 1).withStandbys(standbys), layout);
    }

    private static void send(Scene scene, String value) {
        IntStream.range(0, KEYS).forEach(key -> scene.send("k" + key, value + key));
    }

    private static SimPartition exchangeOf(Scene scene) {
        return scene.world.input(new LaneId(1, 0));
    }

    private static List<String> later(Scene scene) {
        return scene.world.brokers().partition(new Partition("later", 0)).records().stream()
                .map(record -> new String(record.payload().value(), UTF_8))
                .toList();
    }

    /// Kills the first bin's owner. No coordinator reaches the exchange until the result is run, so it is not fenced
    /// there.
    private static Runnable killOwner(Scene scene, LaneLedger ledger) {
        Runnable heal = scene.world
                .network()
                .cut((from, to) -> to.equals(exchangeOf(scene))
                        && scene.cluster.coordinators().stream()
                                .anyMatch(node -> node.machine().equals(from)));
        scene.cluster.writer(ledger.status(0).head().writer().id()).node().kill();
        scene.pass(2);
        assertThat(ledger.openSenders().hasAny(0)).isTrue();
        return heal;
    }

    /// Whether the first bin's present owner has sent the exchange anything.
    private static boolean hasSuccessorSent(Scene scene, LaneLedger ledger) {
        int generation = ledger.status(0).head().generation();
        return exchangeOf(scene).records().stream()
                .map(record -> record.payload().headers().get(OutputPosition.HEADER))
                .filter(Objects::nonNull)
                .map(header -> OutputPosition.read(Slice.of(header)))
                .anyMatch(at -> at.bin() == 0 && at.generation() == generation);
    }

    @Test
    void statusNamesAJobThatIsNotDeterministicBeforeAnyFailure() {
        try (Scene scene = scene(1)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(15);
            send(scene, "same");
            scene.pass(8);
            assertThat(scene.problems()).isEmpty();

            drifts = _ -> true;
            send(scene, "other");
            scene.pass(8);

            assertThat(scene.problems()).isNotEmpty().allMatch(problem -> problem.contains("not deterministic"));
            assertThat(ledger.hasDrifted()).isTrue();
            assertThat(later(scene)).as("the owners go on").hasSize(2 * KEYS);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false, true", "0, false, false", "1, true, false"})
    void onlyAStandbyOfAJobThatHasNeverDriftedSendsBeforeTheExchangesFence(
            int standbys, boolean hasDrifted, boolean sendsEarly) {
        try (Scene scene = scene(standbys)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(15);
            send(scene, "first");
            if (hasDrifted) { // Elsewhere, so that the first bin's copies agree.
                LedgerCodec.append(
                        strangersLog(scene).appender(scene.world.layout().ledger(new LaneId(1, 0))),
                        new LedgerRecord.Drifted(0));
            }
            scene.pass(8);

            Runnable heal = killOwner(scene, ledger);
            send(scene, "second");
            scene.pass(1);

            assertThat(scene.output()).hasSize(2 * KEYS);
            assertThat(hasSuccessorSent(scene, ledger)).isEqualTo(sendsEarly);
            heal.run();
            scene.pass(10);
            assertThat(later(scene)).hasSize(2 * KEYS).doesNotHaveDuplicates();
            assertThat(scene.problems()).noneMatch(problem -> problem.contains("not deterministic"));
        }
    }

    private static Log strangersLog(Scene scene) {
        Actor actor = scene.cluster.coordinators().getFirst().machine().newActor();
        actor.start(() -> SECOND);
        return scene.world.brokers().connect(actor);
    }

    /// The drift comes after the last mark, and shows only in the exchange. The standby may lose the bin again before
    /// it has been compared, and its own successor then computes what it did.
    @ParameterizedTest
    @ValueSource(strings = {"stays", "moves on", "dies"})
    void aFirstDriftThatWasSentEarlyStillStopsItsBin(String standbysFate) {
        try (Scene scene = scene(1)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(15);
            send(scene, "first");
            scene.pass(8);
            long owner = ledger.status(0).head().writer().id();
            Node ownersNode = scene.cluster.writer(owner).node();
            Node standbysNode = scene.cluster.workers().stream()
                    .filter(node -> !node.equals(ownersNode))
                    .findAny()
                    .orElseThrow();
            standbysNode.machine().pause();
            drifts = _ -> true;
            send(scene, "other");
            scene.world.scheduler().runFor(20 * MS);
            drifts = _ -> false;
            standbysNode.machine().resume();

            Runnable heal = killOwner(scene, ledger);
            send(scene, "more");
            scene.pass(1);
            assertThat(hasSuccessorSent(scene, ledger)).isTrue();
            if (standbysFate.equals("dies")) {
                scene.cluster
                        .writer(ledger.status(0).head().writer().id())
                        .node()
                        .kill();
                ownersNode.start();
                scene.pass(3);
            } else if (standbysFate.equals("moves on")) {
                int early = ledger.status(0).head().generation();
                ownersNode.start();
                scene.pass(1);
                var _ = scene.leader()
                        .move(0, BinSet.of(0), ownersNode.machine().toString(), Tenure.AT_ONCE, Start.NOW);
                scene.await(() -> ledger.status(0).head().generation() > early);
            }
            heal.run();
            scene.pass(5);

            assertThat(scene.problems())
                    .anyMatch(
                            problem -> problem.contains("bins 0") && problem.contains(WorkerMessage.Problem.DIVERGED));
            assertThat(ledger.hasDrifted()).isTrue();
        }
    }
}
