package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.core.coordinator.losses.Recovery.KeepState;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.RestoreRefusedException;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/// New records count at offsets that a loss has freed, whatever was stored about the records that had them before.
class ReusedOffsetsTest {
    @Test
    void aSavepointAfterALossCoversNoneOfTheFreedOffsets() throws IOException {
        try (Shop shop = bridged()) {
            send(shop, "a", "lost", "lost");
            loseFrom(shop, 1);
            replace(shop, () -> {});
            send(shop, "new", "new");
            assertThat(answersTo(shop, "new")).containsExactly("new 4", "new 5");
        }
    }

    @Test
    void norDoesOneFromBeforeItAlsoAfterAnotherRestore() throws IOException {
        try (Shop shop = bridged()) {
            replace(shop, () -> shop.send(shop.kafka(), "in", "lost"));
            long lost = input(shop).end();
            loseFrom(shop, 0);
            send(shop, "new");
            replace(shop, () -> {});
            send(shop, "new");
            assertThat(answersTo(shop, "new")).containsExactly("new " + (lost + 1), "new " + (lost + 2));
        }
    }

    @Test
    void aSavepointThatKnowsNothingOfALossIsRefusedIfItCoversLaterOffsets() throws IOException {
        try (Shop shop = bridged()) {
            shop.ask(true);
            shop.pass(1);
            shop.send(shop.kafka(), "in", "later");
            Succession succession =
                    shop.awaitSavepoint().succession(shop.kafka().layout().spec(), Set.of("in"));
            Reuse loss = new Reuse(List.of(new Reuse.From(0, 0)));

            succession.demandLossesKnown(() -> Map.of("in", new Reuse(List.of(new Reuse.From(0, 1)))));
            assertThatThrownBy(() -> succession.demandLossesKnown(() -> Map.of("in", loss)))
                    .hasMessageContaining("after a loss in in");
        }
    }

    /// The savepoint is one of release 0.5.0, and the restore finds none of its job's ledgers. A refusal would do too.
    @Test
    @KnownBug(id = "backup-1", failsWith = "the answers at the freed offsets")
    void withoutTheLedgersSuchASavepointPassesOverNoRecord() throws IOException {
        try (Shop shop = Shop.heldAt(Formats.FIFTH, ReusedOffsetsTest::bridge)) {
            send(shop, "a", "lost", "lost");
            loseFrom(shop, 1);
            Savepoint savepoint = stopAsTheFifthReleaseDid(shop);
            try {
                savepoint.succession(shop.kafka().layout().spec(), Set.of("in")).demandLossesKnown(Map::of);
                shop.restore(savepoint, shop.kafka(), Allowances.NONE);
            } catch (RestoreRefusedException refusal) {
                assertThat(refusal).hasMessageContaining("loss");
                return;
            }
            send(shop, "new", "new", "later");

            assertThat(answersTo(shop, "later")).hasSize(1);
            assertThat(answersTo(shop, "new"))
                    .as("the answers at the freed offsets")
                    .containsExactly("new 4", "new 5");
        }
    }

    @Test
    void aBridgeThatCopiesAllAgainBeginsBeforeTheJobsFirstOffset() throws IOException {
        try (Shop shop = bridged()) {
            send(shop, "a", "lost", "lost");
            replace(shop, () -> {});
            shop.pass(60);
            SimPartition copies = shop.kafka().input(new LaneId(0, 0));
            long end = copies.end();
            shop.pass(3);
            shop.kafka().brokers().goBack(copies, end);
            shop.kafka().brokers().goBack(input(shop), 1);
            shop.pass(10);
            send(shop, "new", "new", "new");
            accept(shop, 1);
            assertThat(answersTo(shop, "new")).containsExactly("new 4", "new 5", "new 6");
        }
    }

    @Test
    void aLostRecordThatWaitsInASavepointHasNoRepeat() throws IOException {
        BridgeTime own = BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.REJECT);
        try (Shop shop = new Shop(1, flow -> flow.bridge("in", TEXT, TEXT, own))) {
            long dueMs = shop.scheduler.wallMs() + 200_000;
            shop.send(shop.kafka(), "in", "one", dueMs);
            loseFrom(shop, 0);
            replace(shop, () -> {});
            shop.send(shop.kafka(), "in", "one", dueMs);
            shop.pass(200);
            assertThat(answersTo(shop, "one")).containsExactly("one 1", "one 2");
        }
    }

    @Test
    void aSourceRejectsRecordsWhereTheFormerJobHadRejectedOthers() throws IOException {
        try (Shop shop = new Shop(1, flow -> flow.source("in", TEXT, TEXT))) {
            replace(shop, () -> shop.send(shop.kafka(), "in", "lost"));
            loseFrom(shop, 0);
            sendKeyless(shop, "first");
            replace(shop, () -> {});
            sendKeyless(shop, "second");
            assertThat(Shop.read(shop.kafka(), "job.rejects")).containsExactly("first", "second");
        }
    }

    /// Its orders listed no reused offsets. So the leader's is replaced in the ledger, for its successor to carry out.
    private static Savepoint stopAsTheFifthReleaseDid(Shop shop) throws IOException {
        SimPartition ledger =
                shop.kafka().brokers().partition(shop.kafka().layout().clusterLedger());
        Predicate<Stored> isOrder = record -> new String(record.payload().value(), UTF_8).contains("\"reused\"");
        shop.ask(true);
        while (ledger.records().stream().noneMatch(isOrder)) {
            shop.scheduler.runFor(Scheduler.MS);
        }
        shop.cluster.coordinators().forEach(Node::kill);
        Stored.Payload order = ledger.records().getLast().payload();
        String older = new String(order.value(), UTF_8).replace("\"reused\"", "\"unknown\"");
        ledger.produce(new Stored.Payload(order.key(), older.getBytes(UTF_8), Map.of()));
        shop.cluster.coordinators().forEach(Node::start);
        shop.pass(5);
        return shop.awaitSavepoint();
    }

    private static Shop bridged() {
        return new Shop(1, ReusedOffsetsTest::bridge);
    }

    private static KeyedStream<String, String> bridge(Flow flow) {
        return flow.bridge("in", TEXT, TEXT, BridgeTime.arrival());
    }

    private static SimPartition input(Shop shop) {
        return Shop.first(shop.kafka(), "in");
    }

    private static void send(Shop shop, String... values) {
        List.of(values).forEach(value -> shop.send(shop.kafka(), "in", value));
        shop.pass(5);
    }

    private static void sendKeyless(Shop shop, String value) {
        input(shop).produce(new Stored.Payload(null, value.getBytes(UTF_8), Map.of()));
        shop.pass(5);
    }

    private static List<String> answersTo(Shop shop, String value) {
        return Shop.read(shop.kafka(), "out").stream()
                .filter(answer -> answer.startsWith(value))
                .toList();
    }

    private static void replace(Shop shop, Runnable load) throws IOException {
        shop.deleteSavepoint();
        shop.ask(true);
        while (!shop.run().state().isOver()) {
            load.run();
            shop.scheduler.runFor(Scheduler.MS);
        }
        shop.restore(shop.awaitSavepoint(), shop.kafka(), Allowances.NONE);
    }

    /// Every bin has a checkpoint by then.
    private static void loseFrom(Shop shop, long offset) {
        shop.pass(60);
        shop.kafka().brokers().goBack(input(shop), offset);
        shop.pass(10);
        accept(shop, offset);
    }

    private static void accept(Shop shop, long newFrom) {
        var accepted = shop.leader().acceptLosses(KeepState.parse("in-0=" + newFrom));
        shop.await(accepted::isDone);
        var _ = accepted.join();
        shop.pass(20);
    }
}
