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
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job has shared tables with a short and a long delay. Kafka compacts the latter's changes before their time.
@Tag("slow")
class TwoDelaysTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final long LONG_MS = 40_000;
    private static final long SHORT_MS = 5_000;

    private record Reading(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var slow = flow.sharedTable("slow", TEXT, TEXT, Duration.ofMillis(LONG_MS));
            var quick = flow.sharedTable("quick", TEXT, TEXT, Duration.ofMillis(SHORT_MS));
            flow.source("probes", TEXT, TEXT)
                    .leftJoin("of-slow", slow, (key, _) -> key, (_, row) -> String.valueOf(row))
                    .leftJoin("of-quick", quick, (key, _) -> key, (first, row) -> first + " " + row)
                    .sink("out", TEXT);
        }
    }

    private World world;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void eachChangeTakesEffectAtItsTimeThroughChangesOfLeader(long seed) {
        Dice dice = new Dice(seed);
        world = worldOf(dice.split());
        NavigableMap<Long, String> slow = new TreeMap<>(Map.of(0L, "first"));
        NavigableMap<Long, String> quick = new TreeMap<>(slow);
        write("slow", "first");
        write("quick", "first");
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(15 * SECOND);

        List<Long> probedMs = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            for (int step = 0; step < 30; step++) {
                String value = dice.chance(0.2) ? null : round + "." + step;
                if (step < 15 && dice.chance(0.6)) {
                    slow.put(dueAt(write("slow", value), LONG_MS), String.valueOf(value));
                    quick.put(dueAt(write("quick", value), SHORT_MS), String.valueOf(value));
                }
                probedMs.add(write("probes", ""));
                world.scheduler().runFor(dice.between(300, 900) * MS);
            }
            Cleaner.compact(topic("slow"));
            restartCoordinators(cluster);
            world.scheduler().runFor(10 * SECOND);
        }
        world.scheduler().runFor(20 * SECOND);

        assertThat(answers())
                .containsExactlyElementsOf(probedMs.stream()
                        .map(ms -> requireNonNull(slow.floorEntry(ms)).getValue() + " "
                                + requireNonNull(quick.floorEntry(ms)).getValue())
                        .toList());
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void soDoesOneBehindSomeMegabytesThatAreNotDueYet() {
        assertThat(answersBehind(4)).containsExactly("second null");
    }

    @Test
    @KnownBug(id = "inflow-3", failsWith = "the answer while the replaced value counts")
    void andOneBehindMany() {
        assertThat(answersBehind(36))
                .as("the answer while the replaced value counts")
                .containsExactly("second null");
    }

    @Test
    void soDoesOneThatFollowsALoadAnew() {
        Cluster cluster = begin();
        topic("slow").produce(new Stored.Payload("lost".getBytes(UTF_8), new byte[1], Map.of()));
        world.scheduler().runFor(5 * SECOND);
        world.brokers().goBack(topic("slow"), 1);
        world.scheduler().runFor(5 * SECOND);

        assertThat(answersAmidBriefValue(cluster)).containsExactly("second null");
    }

    private Cluster begin() {
        world = worldOf(new Dice(1));
        write("slow", "first");
        var _ = topic("quick");
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(15 * SECOND);
        return cluster;
    }

    /// Other rows change by so many mebibytes.
    private List<String> answersBehind(int mebibytes) {
        Cluster cluster = begin();
        for (int row = 0; row < mebibytes; row++) {
            byte[] large = (row + "x".repeat(1 << 20)).getBytes(UTF_8);
            topic("slow").produce(new Stored.Payload(("other" + row % 4).getBytes(UTF_8), large, Map.of()));
            world.scheduler().runFor(300 * MS);
        }
        world.scheduler().runFor(2 * SECOND);
        return answersAmidBriefValue(cluster);
    }

    /// Writes a value that lasts for four seconds, and looks it up then.
    private List<String> answersAmidBriefValue(Cluster cluster) {
        long dueMs = dueAt(write("slow", "second"), LONG_MS);
        world.scheduler().runFor(4 * SECOND);
        write("slow", "third");
        world.scheduler().runFor(10 * SECOND);
        Cleaner.compact(topic("slow"));
        restartCoordinators(cluster);
        world.scheduler().runFor((dueMs + 1_000 - world.scheduler().wallMs()) * MS);
        write("probes", "");
        world.scheduler().runFor(10 * SECOND);
        cluster.nodes().forEach(Node::kill);
        return answers();
    }

    private static World worldOf(Dice dice) {
        Layout layout =
                new Layout(Flow.graphOf(new Reading("job"), Map.of()), new JobSpec(1, 4, 1, 2, "secret", Map.of()));
        return World.of(layout, Setup.standard(2, 1), new Scheduler(null), dice);
    }

    private static void restartCoordinators(Cluster cluster) {
        for (Node coordinator : cluster.coordinators()) {
            coordinator.kill();
            coordinator.start();
        }
    }

    private List<String> answers() {
        return topic("out").records().stream()
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    private static long dueAt(long stampMs, long delayMs) {
        return Math.ceilDiv(stampMs + delayMs, 1_000) * 1_000;
    }

    /// Returns the record's timestamp.
    private long write(String topic, @Nullable String value) {
        byte[] bytes = value == null ? null : value.getBytes(UTF_8);
        topic(topic).produce(new Stored.Payload("k".getBytes(UTF_8), bytes, Map.of()));
        return topic(topic).records().getLast().timestampMs();
    }

    private SimPartition topic(String name) {
        return world.brokers().partition(new Partition(name, 0));
    }
}
