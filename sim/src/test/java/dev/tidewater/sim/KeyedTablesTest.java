package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class KeyedTablesTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private record Enriching(String name, TableTime time, boolean hasHistory) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var rows = flow.keyedTable("rows", TEXT, TEXT, time);
            var events = hasHistory
                    ? flow.bridge(
                            "in", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.REJECT))
                    : flow.source("in", TEXT, TEXT);
            flow.leftJoin("join", events.byKey(TEXT), rows, (_, row) -> String.valueOf(row))
                    .sink("out", TEXT);
        }
    }

    private static World world(Enriching job, long loaded) {
        Map<String, List<Long>> starts =
                job.hasHistory ? Map.of("rows", List.of(0L), "in", List.of(0L)) : Map.of("rows", List.of(0L));
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", starts).loading(Map.of("rows", List.of(loaded)));
        return World.of(
                new Layout(Flow.graphOf(job, Map.of()), spec), Setup.standard(3, 1), new Scheduler(null), new Dice(1));
    }

    private static SimPartition topic(World world, String name) {
        return world.brokers().partition(new Partition(name, 0));
    }

    private static void send(World world, String topic, String key, String value, long agoMs) {
        topic(world, topic)
                .replay(
                        0,
                        world.scheduler().wallMs() - agoMs,
                        new Stored.Payload(key.getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
    }

    private static List<String> output(World world) {
        return topic(world, "out").records().stream()
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    private static void restart(Node node) {
        node.kill();
        node.start();
    }

    /// The larger table is a backlog, which its bridge scans first.
    @ParameterizedTest
    @ValueSource(ints = {50, 20_000})
    void oldEventsFindNewerRowsThatAreLoadedFirst(int rows) {
        World world = world(new Enriching("job", TableTime.loadedFirst(), true), rows);
        IntStream.range(0, rows)
                .forEach(i -> send(world, "rows", "k" + i % 50, i < rows - 50 ? "stale" : "newest", DAY_MS + i));
        IntStream.range(0, 50).forEach(i -> send(world, "in", "k" + i, "", 30 * DAY_MS));
        Cluster cluster = new Cluster(world);
        for (Node worker : cluster.workers()) {
            world.scheduler().runFor(SECOND);
            restart(worker);
        }
        world.scheduler().runFor(30 * SECOND);

        assertThat(output(world)).hasSize(50).containsOnly("newest");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void eachEventFindsTheRowOfASecondBeforeThroughTakeovers() {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        var _ = topic(world, "rows");
        Cluster cluster = new Cluster(world);
        List<String> wanted = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            send(world, "rows", "k", "row " + step, 0);
            send(world, "in", "k", "", 0);
            wanted.add(step < 4 ? "null" : "row " + (step - 4));
            world.scheduler().runFor(300 * MS);
            if (step % 30 == 29) {
                restart(cluster.nodes().get(step / 30 % cluster.nodes().size()));
            }
        }
        world.scheduler().runFor(20 * SECOND);

        assertThat(output(world)).isEqualTo(wanted);
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aLoadedRowIsTheLatestOfAllPartitions() {
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", Map.of("rows", List.of(0L, 0L)))
                .loading(Map.of("rows", List.of(2L, 2L)));
        Graph graph = Flow.graphOf(new Enriching("job", TableTime.loadedFirst(), false), Map.of());
        World world = World.of(new Layout(graph, spec), Setup.standard(3, 1), new Scheduler(null), new Dice(1));
        int[] partitions = {0, 1, 1, 0};
        for (int i = 0; i < partitions.length; i++) {
            var row = new Stored.Payload(("k" + i / 2).getBytes(UTF_8), ("row " + i).getBytes(UTF_8), Map.of());
            world.brokers().partition(new Partition("rows", partitions[i])).replay(0, DAY_MS + i, row);
        }
        send(world, "in", "k0", "", 0);
        send(world, "in", "k1", "", 0);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);

        assertThat(output(world)).containsExactlyInAnyOrder("row 1", "row 3");
        cluster.nodes().forEach(Node::kill);
    }

    /// With a stop, the bridge finds the wrong timestamp in the past.
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aFastBrokersRowDoesNotOutliveItsReplacement(int stoppedSeconds) {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        send(world, "rows", "k", "old", -20_000);
        send(world, "rows", "k", "new", 0);
        world.scheduler().runFor(stoppedSeconds * SECOND);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);
        send(world, "in", "k", "", 0);
        world.scheduler().runFor(10 * SECOND);

        assertThat(output(world)).containsExactly("new");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aProducersSlowClockReordersNoKeyAndDelaysNoOther() {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        topic(world, "rows").setProducersClock(ms -> ms);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(20 * SECOND);
        send(world, "rows", "k", "old", -4_000);
        send(world, "rows", "k", "new", 0);
        send(world, "rows", "other", "prompt", 0);
        world.scheduler().runFor(SECOND);
        send(world, "in", "other", "", 0);
        world.scheduler().runFor(10 * SECOND);
        send(world, "in", "k", "", 0);

        send(world, "rows", "k", "older", -8_000);
        world.scheduler().runFor(3 * SECOND);
        cluster.workers().forEach(KeyedTablesTest::restart);
        send(world, "rows", "k", "newer", 0);
        world.scheduler().runFor(30 * SECOND);
        send(world, "in", "k", "", 0);
        world.scheduler().runFor(10 * SECOND);

        assertThat(output(world)).containsExactly("prompt", "new", "newer");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aRowFromAClockFarAheadStaysReplacedThroughATakeover() {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        topic(world, "rows").setProducersClock(ms -> ms);
        Cluster cluster = new Cluster(world);
        send(world, "rows", "k", "old", -70_000);
        world.scheduler().runFor(20 * SECOND);
        cluster.workers().forEach(KeyedTablesTest::restart);
        send(world, "rows", "k", "new", 0);
        for (int round = 0; round < 3; round++) {
            world.scheduler().runFor(25 * SECOND);
            send(world, "in", "k", "", 0);
        }
        world.scheduler().runFor(5 * SECOND);

        assertThat(output(world)).containsExactly("new", "new", "new");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void noEventGetsTheRowBeforeAChangeThatIsUnreadableOrTooLarge() {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        send(world, "rows", "k", "stale", 0);
        Cluster cluster = new Cluster(world);
        for (byte[] row : List.of(new byte[] {-1}, "mended".getBytes(UTF_8), new byte[Graph.MAX_RECORD_BYTES])) {
            topic(world, "rows").produce(new Stored.Payload(new byte[] {'k'}, row, Map.of()));
            world.scheduler().runFor(10 * SECOND);
            send(world, "in", "k", "", 0);
            world.scheduler().runFor(5 * SECOND);
        }

        assertThat(output(world)).containsExactly("mended");
        assertThat(topic(world, "job.rejects").records()).hasSize(2);
        assertThat(requireNonNull(cluster.leader()).gaps().accept("rows"))
                .singleElement()
                .asString()
                .contains("too large");
        world.scheduler().runFor(10 * SECOND);
        assertThat(output(world)).containsExactly("mended", "mended");
        cluster.nodes().forEach(Node::kill);
    }

    private record Mirroring(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("rows", TEXT, TEXT, BridgeTime.arrival(), _ -> "deleted")
                    .sink("out", TEXT);
        }
    }

    @Test
    void aPlainBridgeThatReadsDeletionsWaitsIfOneMayHaveBeenCompacted() {
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", Map.of("rows", List.of(0L)));
        Layout layout = new Layout(Flow.graphOf(new Mirroring("job"), Map.of()), spec);
        World world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
        SimPartition rows = topic(world, "rows");
        send(world, "rows", "k", "first", 0);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);
        cluster.nodes().forEach(Node::kill);
        rows.produce(new Stored.Payload("k".getBytes(UTF_8), null, Map.of()));
        send(world, "rows", "other", "second", 0);
        world.scheduler().runFor(2 * DAY_MS * MS);
        Cleaner.compactSink(rows, rows.end());
        cluster.nodes().forEach(Node::start);
        world.scheduler().runFor(60 * SECOND);

        assertThat(output(world)).containsExactly("first");
        assertThat(requireNonNull(cluster.leader()).gaps().accept("rows"))
                .singleElement()
                .asString()
                .contains("compaction");
        world.scheduler().runFor(10 * SECOND);
        assertThat(output(world)).containsExactly("first", "second");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void soDoesOneThatHasStoppedInItsHistory() {
        World world = withDeletionHeldInHistory();
        SimPartition rows = topic(world, "rows");
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);
        cluster.nodes().forEach(Node::kill);
        rows.release();
        world.scheduler().runFor(2 * DAY_MS * MS);
        Cleaner.compactSink(rows, rows.end());
        cluster.nodes().forEach(Node::start);
        world.scheduler().runFor(60 * SECOND);

        assertThat(output(world)).containsExactly("first");
        assertThat(requireNonNull(cluster.leader()).gaps().accept("rows")).hasSize(1);
        world.scheduler().runFor(10 * SECOND);
        assertThat(output(world)).containsExactly("first", "second");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void andOneWhoseOnlyPassOverItsHistoryOutlastsATombstone() {
        World world = withDeletionHeldInHistory();
        world.brokers().cleanups.put("rows", new Cleanup(true, 60_000));
        SimPartition rows = topic(world, "rows");
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(120 * SECOND);
        Cleaner.compactSink(rows, rows.end());
        rows.release();
        world.scheduler().runFor(60 * SECOND);

        assertThat(output(world)).containsExactly("first");
        assertThat(requireNonNull(cluster.leader()).gaps().accept("rows")).hasSize(1);
        world.scheduler().runFor(10 * SECOND);
        assertThat(output(world)).containsExactly("first", "second");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aQuickerPassNeedsNoConsent() {
        World world = withDeletionHeldInHistory();
        world.brokers().cleanups.put("rows", new Cleanup(true, 60_000));
        SimPartition rows = topic(world, "rows");
        Cleaner.compactSink(rows, rows.end());
        rows.release();
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);

        assertThat(output(world)).containsExactly("second");
        cluster.nodes().forEach(Node::kill);
    }

    /// A history has a row, its deletion and another row. Readers get only the first until `rows` is released.
    private static World withDeletionHeldInHistory() {
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", Map.of("rows", List.of(0L)))
                .withHistoryEnds(Map.of("rows", List.of(3L)));
        Layout layout = new Layout(Flow.graphOf(new Mirroring("job"), Map.of()), spec);
        World world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
        SimPartition rows = topic(world, "rows");
        send(world, "rows", "k", "first", 0);
        rows.holdAt(rows.end());
        rows.produce(new Stored.Payload("k".getBytes(UTF_8), null, Map.of()));
        send(world, "rows", "other", "second", 0);
        return world;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void eventsWaitIfCompactionMayHaveRemovedAnUnreadTombstone(int daysKeptAfterwards) {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        SimPartition rows = topic(world, "rows");
        send(world, "rows", "k", "deleted", 0);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(30 * SECOND);
        cluster.nodes().forEach(Node::kill);
        rows.produce(new Stored.Payload("k".getBytes(UTF_8), null, Map.of()));
        send(world, "rows", "other", "row", 0);
        world.scheduler().runFor(2 * DAY_MS * MS);
        Cleaner.compactSink(rows, rows.end());
        world.brokers().cleanups.put("rows", new Cleanup(true, daysKeptAfterwards * DAY_MS));
        send(world, "in", "other", "", 0);
        cluster.nodes().forEach(Node::start);
        world.scheduler().runFor(60 * SECOND);
        cluster.workers().forEach(KeyedTablesTest::restart);
        world.scheduler().runFor(60 * SECOND);

        Coordinator leader = requireNonNull(cluster.leader());
        assertThat(output(world)).isEmpty();
        assertThat(leader.status().problems()).anyMatch(problem -> problem.contains("accept-gap rows"));
        assertThat(leader.gaps().accept("rows")).singleElement().asString().contains("compaction");
        world.scheduler().runFor(30 * SECOND);
        assertThat(output(world)).containsExactly("row");
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void onlyATableWithoutDelayMakesEventsWaitWhileItIsIdle() {
        assertThat(longestWaitMs(TableTime.loadedFirst())).isLessThan(50);
        assertThat(longestWaitMs(TableTime.loadedFirst().withoutDelay(Duration.ofMillis(250))))
                .isGreaterThan(250);
    }

    /// In simulated time.
    private static long longestWaitMs(TableTime time) {
        World world = world(new Enriching("job", time, false), 0);
        var _ = topic(world, "rows");
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(10 * SECOND);
        List<Long> sentMs = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            sentMs.add(world.scheduler().wallMs());
            send(world, "in", "k", "", 0);
            world.scheduler().runFor(137 * MS);
        }
        world.scheduler().runFor(SECOND);
        cluster.nodes().forEach(Node::kill);
        List<Stored> answers = topic(world, "out").records();
        return IntStream.range(0, sentMs.size())
                .mapToLong(i -> answers.get(i).timestampMs() - sentMs.get(i))
                .max()
                .orElseThrow();
    }

    /// An earlier release may have copied a change that is dated up to an hour ahead.
    @Test
    void afterARollingUpgradeACopyOvertakesAnHourOfOlderChanges() {
        try (Shop shop = Shop.heldAt(Formats.FIFTH, KeyedTablesTest::join)) {
            shop.cluster.releaseFormat();
            shop.pass(30);
            long sentMs = shop.scheduler.wallMs();
            shop.send(shop.kafka(), "rows", "latest");
            shop.pass(2);

            assertThat(topic(shop.kafka(), "job.bridge.rows").records())
                    .filteredOn(copy -> copy.payload().key() != null)
                    .singleElement()
                    .extracting(
                            copy -> requireNonNull(ChangePlace.in(copy.envelope(true)))
                                    .overtakesToMs(),
                            LONG)
                    .isGreaterThanOrEqualTo(sentMs + Duration.ofHours(1).toMillis());
        }
    }

    private static KeyedStream<String, String> join(Flow flow) {
        var rows = flow.keyedTable("rows", TEXT, TEXT, TableTime.withHistory());
        return flow.leftJoin("join", flow.source("in", TEXT, TEXT).byKey(TEXT), rows, (_, row) -> "" + row);
    }

    @Test
    void aChangeFromALeapKeepsItsPlaceOnceTimeHasBeenSetBack() {
        World world = world(new Enriching("job", TableTime.loadedFirst(), false), 0);
        send(world, "rows", "k", "old", 0);
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(20 * SECOND);
        send(world, "in", "k", "", 0);
        world.scheduler().runFor(500 * MS);
        Map<LaneId, Long> firstAhead = new HashMap<>();
        world.layout().lanes().stream()
                .filter(lane -> world.layout().stage(lane.stage()).kind() == Stage.Kind.SOURCE)
                .forEach(lane -> firstAhead.put(lane, world.input(lane).end()));
        world.scheduler().stepWallClocks(DAY_MS);
        send(world, "rows", "k", "new", 0);
        world.scheduler().runFor(5 * SECOND);
        send(world, "in", "k", "", 0);
        world.scheduler().runFor(3 * SECOND);
        world.scheduler().stepWallClocks(-DAY_MS);
        send(world, "in", "k", "", 0);
        world.scheduler().runFor(10 * SECOND);

        var accepted =
                requireNonNull(cluster.leader()).setTimeBack(world.scheduler().wallMs(), firstAhead, Set.of());
        int before = output(world).size();
        world.scheduler().runFor(30 * SECOND);

        assertThat(accepted).isCompleted();
        assertThat(output(world).getFirst()).isEqualTo("old");
        assertThat(output(world).stream().skip(before)).containsExactly("new", "new");
        cluster.nodes().forEach(Node::kill);
    }
}
