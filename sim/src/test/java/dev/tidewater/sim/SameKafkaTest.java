package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job is replaced on its own brokers. The right answers come from what each test has sent.
class SameKafkaTest {
    private static Shop withLanes(int lanes) {
        return new Shop(lanes, flow -> flow.source("in", TEXT, TEXT, Partitioning.ANY));
    }

    private static void sendToAllKeys(Shop shop) {
        for (int key = 0; key < 20; key++) {
            Shop.first(shop.kafka(), "in")
                    .produce(new Stored.Payload(("k" + key).getBytes(UTF_8), new byte[0], Map.of()));
        }
        shop.pass(5);
    }

    /// Each pair of a key and a partition that has output of it.
    private static Set<String> places(Shop shop) {
        return shop.kafka().brokers().partitions("out").stream()
                .flatMap(partition -> partition.records().stream()
                        .map(record ->
                                new String(requireNonNull(record.payload().key()), UTF_8) + partition.name()))
                .collect(toSet());
    }

    @Test
    void keysKeepTheirPartitionsUnlessTheOperatorLetsThemMove() throws IOException {
        try (Shop shop = withLanes(2)) {
            Graph graph = shop.kafka().layout().graph();
            sendToAllKeys(shop);
            shop.restore(shop.stop(), shop.kafka(), Allowances.NONE, graph, 4);
            sendToAllKeys(shop);
            assertThat(places(shop)).hasSize(20);

            Savepoint last = shop.stop();
            assertThatThrownBy(() -> shop.restore(last, shop.kafka(), Allowances.NONE, graph, 3))
                    .hasMessageContainingAll("multiple of 2 lanes", "--move-keys");
            shop.restore(last, shop.kafka(), new Allowances(Set.of(), Map.of(), true, Set.of(), Set.of()), graph, 3);
            sendToAllKeys(shop);
            assertThat(Shop.read(shop.kafka(), "out"))
                    .hasSize(60)
                    .filteredOn(" 3"::equals)
                    .hasSize(20);
        }
    }

    @Test
    void aSinkThatHasLostOutputIsTakenOverOnlyWithConsent() throws IOException {
        try (Shop shop = withLanes(1)) {
            sendToAllKeys(shop);
            Savepoint last = shop.stop();
            shop.cluster.nodes().forEach(Node::kill);
            shop.kafka().brokers().goBack(Shop.first(shop.kafka(), "out"), 0);

            assertThatThrownBy(() -> shop.restore(last, shop.kafka(), Allowances.NONE))
                    .hasMessageContaining("out-0 has lost output");
            shop.restore(last, shop.kafka(), new Allowances(Set.of(), Map.of(), false, Set.of("out"), Set.of()));
            sendToAllKeys(shop);
            assertThat(Shop.read(shop.kafka(), "out")).hasSize(20).containsOnly(" 2");
        }
    }

    @Test
    void aLossFailsASavepointThatWaitsForItsManifest() {
        try (Shop shop = withLanes(1)) {
            sendToAllKeys(shop);
            shop.ask(false);
            shop.await(() -> shop.run().state() == SavepointRun.State.SAVING);
            shop.doesChores = false;
            shop.await(() -> shop.run().state() == SavepointRun.State.SEALING);
            shop.kafka().brokers().goBack(Shop.first(shop.kafka(), "in"), 0);
            shop.pass(20);

            assertThat(shop.run().state()).isEqualTo(SavepointRun.State.FAILED);
            assertThat(shop.run().reason()).contains("lost records");
        }
    }

    @Test
    void aSavepointWhoseManifestCannotBeWrittenFailsAndIsWrittenAgain() throws IOException {
        try (Shop shop = withLanes(1)) {
            sendToAllKeys(shop);
            shop.ask(true);
            shop.await(() -> shop.run().state() == SavepointRun.State.SAVING);
            CheckpointStore place = shop.cluster.archive().at(shop.run().url());
            place.deleteAll("savepoint", place.list("savepoint"));
            shop.pass(90);

            assertThat(shop.run().state()).isEqualTo(SavepointRun.State.FAILED);
            assertThat(shop.run().reason()).contains("has been emptied");
            assertThat(shop.stop().job().items()).isEqualTo(20);
        }
    }

    @Test
    void aLossThatOnlyTheCutHasSeenEarnsNoLandmarks() throws IOException {
        try (Shop shop = withLanes(1)) {
            sendToAllKeys(shop);
            Savepoint last = shop.stop();
            shop.cluster.nodes().forEach(Node::kill);
            shop.kafka().brokers().goBack(Shop.first(shop.kafka(), "in"), 0);
            sendToAllKeys(shop);
            sendToAllKeys(shop);

            assertThat(shop.offline.survey(last.job(), new Logbook(List.of())).flaw())
                    .contains("in-0 has lost records");
        }
    }

    @Test
    void aBridgeDoesNotRepeatWhatTheSourceHasRejected() throws IOException {
        try (Shop shop = withLanes(2)) {
            List<String> sent = new ArrayList<>();
            shop.ask(true);
            while (!shop.run().state().isOver()) {
                sent.add("keyless" + sent.size());
                Shop.first(shop.kafka(), "in")
                        .produce(new Stored.Payload(null, sent.getLast().getBytes(UTF_8), Map.of()));
                shop.scheduler.runFor(5 * Scheduler.MS);
            }
            shop.restore(
                    shop.awaitSavepoint(),
                    shop.kafka(),
                    Allowances.NONE,
                    Shop.graphOf(flow -> flow.bridge("in", TEXT, TEXT)),
                    1);

            assertThat(Shop.read(shop.kafka(), "job.rejects"))
                    .doesNotHaveDuplicates()
                    .isEqualTo(sent);
        }
    }

    /// Each key is written to both partitions, so one of the two is misplaced. The keys are no UTF-8.
    @ParameterizedTest
    @ValueSource(ints = {Formats.FIFTH, Formats.NEWEST})
    void aMisplacedKeyThatCannotBeReadIsRejectedOnce(int format) throws IOException {
        try (Shop shop =
                new Shop(2, Shop.graphOf(flow -> flow.source("in", TEXT, TEXT, Partitioning.ANY)), format, Map.of())) {
            demandOneRejectOfEachUnreadableKey(shop);
        }
    }

    @Test
    void soItIsIfTheJobStillHasTheFifthRules() throws IOException {
        try (Shop shop = Shop.heldAt(Formats.FIFTH, 2, flow -> flow.source("in", TEXT, TEXT, Partitioning.ANY))) {
            demandOneRejectOfEachUnreadableKey(shop);
        }
    }

    /// The savepoint's time comes after those rules have been announced, and before they begin.
    @Test
    @KnownBug(id = "reading-1", failsWith = "but the following elements were unexpected")
    void soItIsIfTheSixthAreAboutToBegin() throws IOException {
        try (Shop shop = Shop.heldAt(Formats.FIFTH, 2, flow -> flow.source("in", TEXT, TEXT, Partitioning.ANY))) {
            shop.cluster.releaseFormat();
            shop.scheduler.runFor(600 * Scheduler.MS);
            demandOneRejectOfEachUnreadableKey(shop);
        }
    }

    private static void demandOneRejectOfEachUnreadableKey(Shop shop) throws IOException {
        List<String> sent = new ArrayList<>();
        shop.ask(true);
        while (!shop.run().state().isOver()) {
            for (var partition : shop.kafka().brokers().partitions("in")) {
                sent.add("unreadable" + sent.size());
                partition.produce(
                        new Stored.Payload(new byte[] {-1}, sent.getLast().getBytes(UTF_8), Map.of()));
            }
            shop.scheduler.runFor(5 * Scheduler.MS);
        }
        shop.restore(shop.awaitSavepoint(), shop.kafka(), Allowances.NONE);

        assertThat(Shop.read(shop.kafka(), "job.rejects"))
                .as("the rejects of both jobs")
                .containsExactlyInAnyOrderElementsOf(sent);
    }
}
