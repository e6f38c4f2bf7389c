package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Gives three topics one drawn history, and holds a keyed table, a shared table and a bridge against a plain map.
@Tag("slow")
class TopicHistoriesTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final List<String> TOPICS = List.of("keyed", "shared", "bridged");
    private static final List<String> KEYS =
            IntStream.range(0, 12).mapToObj(i -> "k" + i).toList();
    private static final String NONE = "null";

    private record Reading(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var keyed = flow.keyedTable("keyed", TEXT, TEXT, TableTime.loadedFirst());
            var shared = flow.sharedTable("shared", TEXT, TEXT);
            var probes = flow.source("probes", TEXT, TEXT);
            flow.leftJoin("by-key", probes.byKey(TEXT), keyed, (_, row) -> String.valueOf(row))
                    .sink("of-keyed", TEXT);
            probes.leftJoin("by-map", shared, (key, _) -> key, (_, row) -> String.valueOf(row))
                    .sink("of-shared", TEXT);
            flow.bridge("bridged", TEXT, TEXT).sink("of-bridged", TEXT);
        }
    }

    private final Map<String, String> model = new TreeMap<>();
    private final List<String> committed = new ArrayList<>();

    /// The values that Kafka has removed, perhaps before the job had read them.
    private final Set<String> removed = new HashSet<>();

    private World world;
    private Cluster cluster;
    private Dice dice;
    private int partitions;
    private int writes;

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void allThreeEndWithEachKeysLatestValue(long seed) {
        dice = new Dice(seed);
        Graph graph = Flow.graphOf(new Reading("job"), Map.of());
        List<Long> starts = List.of(0L, 0L, 0L);
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", Map.of("keyed", starts, "bridged", starts));
        world = World.of(new Layout(graph, spec), Setup.standard(2, 1), new Scheduler(null), dice.split());
        while (partitions < starts.size()) {
            addPartition();
            writeSome();
        }
        List<Long> ends = world.brokers().partitions("keyed").stream()
                .map(SimPartition::end)
                .toList();
        Layout layout = new Layout(graph, spec.loading(Map.of("keyed", ends)));
        world = new World(
                layout,
                world.setup(),
                world.scheduler(),
                world.dice(),
                world.network(),
                world.brokers(),
                world.store(),
                world.logbook());
        cluster = new Cluster(world);
        check();
        for (int round = 0; round < 6; round++) {
            liveThroughARound();
            check();
        }
        cluster.nodes().forEach(Node::kill);

        List<String> copied = partition("of-bridged", 0).records().stream()
                .map(TopicHistoriesTest::valueOf)
                .toList();
        assertThat(copied).doesNotHaveDuplicates().isSubsetOf(committed);
        assertThat(copied)
                .containsAll(committed.stream()
                        .filter(value -> !removed.contains(value))
                        .toList());
    }

    private void liveThroughARound() {
        boolean stops = dice.chance(0.5);
        if (stops) {
            cluster.nodes().forEach(Node::kill);
        }
        for (int step = 0; step < 6; step++) {
            switch (dice.below(5)) {
                case 0 -> addPartition();
                case 1 -> transact();
                case 2 -> remove(Cleaner::compact);
                default -> pass(dice.between(1, 3));
            }
            writeSome();
        }
        boolean deletes = stops && dice.chance(0.4);
        if (deletes) {
            remove(partition -> partition.trim(partition.end()));
        }
        if (stops) {
            cluster.nodes().forEach(Node::start);
        }
        if (deletes) {
            mendAfterTheWait();
        }
    }

    private void mendAfterTheWait() {
        List<Integer> before = List.of(answers("keyed"), answers("bridged"));
        KEYS.forEach(key -> change(key, dice.below(partitions), true));
        probe();
        pass(40);
        assertThat(List.of(answers("keyed"), answers("bridged"))).isEqualTo(before);
        for (String topic : List.of("keyed", "bridged")) {
            assertThat(requireNonNull(cluster.leader()).gaps().accept(topic)).isNotEmpty();
        }
    }

    private int answers(String topic) {
        return partition("of-" + topic, 0).records().size();
    }

    private void remove(Consumer<SimPartition> cleaner) {
        TOPICS.forEach(topic -> world.brokers().partitions(topic).forEach(cleaner));
        for (SimPartition partition : world.brokers().partitions("bridged")) {
            partition.records().stream()
                    .filter(record -> Cleaner.hasRemoved(partition, record))
                    .forEach(record -> removed.add(valueOf(record)));
        }
    }

    private void addPartition() {
        TOPICS.forEach(topic -> partition(topic, partitions));
        partitions++;
    }

    /// Two producers place the keys in different ways.
    private void writeSome() {
        for (int left = dice.between(1, 15); left > 0; left--) {
            String key = dice.pick(KEYS);
            change(key, (key.hashCode() / dice.between(1, 2)) % partitions, true);
        }
    }

    private void transact() {
        int index = dice.below(partitions);
        boolean commits = dice.chance(0.5);
        long from = partition("keyed", index).end();
        TOPICS.forEach(topic -> partition(topic, index).holdAt(from));
        change(dice.pick(KEYS), index, commits);
        pass(dice.between(1, 8));
        for (String topic : TOPICS) {
            SimPartition partition = partition(topic, index);
            if (!commits) {
                partition.abort((int) from, (int) partition.end());
            }
            partition.skip(1);
            partition.release();
        }
    }

    /// The bridge gets a deletion as a value, since its job takes no nulls.
    private void change(String key, int index, boolean commits) {
        boolean deletes = dice.chance(0.25);
        String value = (deletes ? NONE : "v") + writes++;
        for (String topic : TOPICS) {
            byte[] bytes = deletes && !topic.equals("bridged") ? null : value.getBytes(UTF_8);
            partition(topic, index).produce(new Stored.Payload(key.getBytes(UTF_8), bytes, Map.of()));
        }
        if (commits) {
            model.put(key, value);
            committed.add(value);
        }
        world.scheduler().runFor(dice.between(2, 40) * MS);
    }

    private void probe() {
        KEYS.forEach(
                key -> partition("probes", 0).produce(new Stored.Payload(key.getBytes(UTF_8), new byte[1], Map.of())));
    }

    private void check() {
        pass(30);
        probe();
        pass(10);
        model.values().removeIf(value -> value.startsWith(NONE));
        for (String topic : TOPICS) {
            Map<String, String> latest = new TreeMap<>();
            partition("of-" + topic, 0)
                    .records()
                    .forEach(record -> latest.put(
                            new String(requireNonNull(record.payload().key()), UTF_8), valueOf(record)));
            latest.values().removeIf(value -> value.startsWith(NONE));
            assertThat(latest).as(topic).isEqualTo(model);
        }
    }

    private static String valueOf(Stored record) {
        return new String(requireNonNull(record.payload().value()), UTF_8);
    }

    private SimPartition partition(String topic, int index) {
        return world.brokers().partition(new Partition(topic, index));
    }

    private void pass(int seconds) {
        world.scheduler().runFor(seconds * SECOND);
    }
}
