package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.RelayHeader;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A trickle of records reaches an exchange through the leader.
class RelayTest {
    private final Scene scene = Scene.withLaterStage(Setup.standard(1, 1), Scene::count);
    private final SimPartition exchange = scene.world.input(new LaneId(1, 0));

    @BeforeEach
    void start() {
        scene.pass(10);
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void answersNeedNoAppendOfTheWriterWhoseOwnCopiesFollowInOneBatch() {
        for (String value : List.of("a", "b", "c")) {
            scene.send("k", value);
            scene.await(() -> scene.output().size() == "abc".indexOf(value) + 1);
        }
        assertThat(records()).hasSize(3).allMatch(RelayTest::isRelayed);

        scene.pass(3);
        List<Stored> own = records().stream().filter(each -> !isRelayed(each)).toList();
        assertThat(own)
                .extracting(Stored::timestampMs)
                .hasSize(3)
                .containsOnly(own.getFirst().timestampMs());
        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void aBurstGoesStraightToTheLog() {
        for (int event = 0; event < 100; event++) {
            scene.send("k", "x".repeat(1_000));
        }
        scene.await(() -> scene.output().size() == 100);

        assertThat(records().stream().filter(RelayTest::isRelayed)).hasSizeBetween(1, 32);
    }

    @Test
    void noFrontierPassesARecordWhoseReportWasLostAndItsWriterAppendsItAtOnce() {
        List<?> coordinators =
                scene.cluster.coordinators().stream().map(Node::machine).toList();
        Runnable heal = scene.world.network().cut((from, to) -> coordinators.contains(to) && from instanceof Machine);
        scene.send("k", "lost");
        scene.world.scheduler().runFor(100 * MS);
        heal.run();
        scene.send("k", "next");
        scene.world.scheduler().runFor(100 * MS);

        assertThat(records().stream().filter(RelayTest::isRelayed)).hasSize(1);
        assertThat(scene.output()).containsExactly("lost 1", "next 2");
    }

    @Test
    void anEvictedWriterThatHasNotHeardOfThatGetsNothingRelayed() {
        Machine zombie = scene.cluster.workers().getFirst().machine();
        scene.cluster.addWorker();
        scene.pass(10);
        var _ = scene.world.network().cut((from, to) -> to.equals(zombie) && !from.equals(scene.source));
        zombie.pause();
        scene.pass(5);
        zombie.resume();

        scene.send("k", "a");
        scene.pass(3);

        assertThat(records().stream().filter(RelayTest::isRelayed)).hasSize(1);
        assertThat(scene.output()).containsExactly("a 1");
    }

    @Test
    void aDeposedLeadersRecordDoesNotCount() {
        scene.send("k", "a");
        scene.pass(2);
        scene.cluster.coordinators().forEach(Node::kill);
        scene.cluster.coordinators().forEach(Node::start);
        scene.pass(10);

        relayLate("deposed", RelayHeader.of(1));
        relayLate("present", RelayHeader.of(2));

        assertThat(scene.output()).containsExactly("a 1", "present");
    }

    @Test
    void norDoesOneFromBeforeARollback() {
        scene.send("k", "a");
        scene.pass(2);
        Runnable restore = scene.backUpKafka();
        scene.send("k", "b");
        scene.pass(2);
        restore.run();
        scene.pass(20);
        scene.acceptLosses();

        relayLate("stale", RelayHeader.of(Integer.MAX_VALUE));
        relayLate("fresh", RollbackHeader.with(1, RelayHeader.of(Integer.MAX_VALUE)));

        assertThat(scene.output()).containsExactly("a 1", "fresh");
    }

    /// Appends a record like the first, with a time that no frontier has passed.
    private void relayLate(String content, Header... headers) {
        Stored.Payload first = records().getFirst().payload();
        Slice cause = new ExchangeValue().read(Slice.of(first.value())).cause;
        ByteWriter value = new ByteWriter();
        ExchangeValue.writeHead(
                value, ExchangeValue.SINGLE, scene.world.scheduler().wallMs() + 100, cause);
        Slice.of(content.getBytes(UTF_8)).copyTo(value);
        Map<String, byte[]> named = Stream.of(headers)
                .collect(Collectors.toMap(
                        header -> new String(header.name(), UTF_8),
                        header -> header.value().toArray()));
        exchange.produce(new Stored.Payload(requireNonNull(first.key()), value.toArray(), named));
        scene.pass(3);
    }

    private List<Stored> records() {
        return exchange.records().stream()
                .filter(record -> record.payload().key() != null)
                .toList();
    }

    private static boolean isRelayed(Stored record) {
        return record.payload().headers().containsKey(RelayHeader.NAME);
    }
}
