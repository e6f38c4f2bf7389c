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
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// In each second, both kinds of table get that second's number as its row. Each input
/// is its second's number too, and is answered with the rows that it finds.
@Tag("slow")
class TablesAfterLeapTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final int MENDED_FOR = 8;

    private record Looking(String name, int delay, boolean hasKeyedTable) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var shared = flow.sharedTable("shared", TEXT, TEXT, Duration.ofSeconds(delay));
            var in = flow.source("in", TEXT, TEXT);
            in.mapWith("look", shared, (second, rows) -> second + " " + rows.getOrDefault("last", "-1"))
                    .sink("shared-out", TEXT);
            if (hasKeyedTable) {
                var keyed = flow.keyedTable("keyed", TEXT, TEXT, TableTime.loadedFirst());
                flow.leftJoin("join", in.byKey(TEXT), keyed, (second, row) -> second + " " + (row == null ? "-1" : row))
                        .sink("keyed-out", TEXT);
            }
        }
    }

    private World world;
    private int leapFrom = 40;
    private boolean hasKeyedTable = true;
    private boolean expiresFirstInput;
    private int second;
    private boolean isQuiet;
    private final NavigableSet<Integer> changed = new TreeSet<>();
    private final List<Integer> sent = new ArrayList<>();

    /// The present catches up with a leap of 45 s, and just fails to with one of 61 s.
    @ParameterizedTest
    @CsvSource({
        "45, 50, 1, 5, false, false",
        "45, 50, 1, 30, true, false",
        "61, 50, 1, 5, false, false",
        "45, 50, 27, 5, false, false",
        "45, 50, 1, 5, false, true",
        "86400, 50, 1, 5, false, false",
        "86400, 50, 27, 5, true, false",
        "86400, 50, 27, 5, false, true"
    })
    void theLeapsInputFindsItsChangesAndOtherInputTheRowsOfItsTime(
            int leap, int lasts, int inputEvery, int delay, boolean isStampedByBroker, boolean isCutShort) {
        leapAndCheck(leap, lasts, at -> at % inputEvery == 0, delay, isStampedByBroker, isCutShort);
    }

    @Test
    void soTheyDoWithTheDefaultDelayIfAllSourcesWereSilent() {
        leapWithSilence(5);
    }

    @Test
    @KnownBug(id = "keel-2", failsWith = "the row of input 148 in shared-out")
    void andWithALongerOne() {
        leapWithSilence(30);
    }

    /// No input comes for 45 s, which is the leap's size. A keyed table's changes would be input too.
    private void leapWithSilence(int delay) {
        hasKeyedTable = false;
        leapAndCheck(45, 100, at -> at < 60 || at >= 105, delay, false, false);
    }

    @Test
    void soTheyDoFromARestorePointThatIsJustBeforeTheLeapsEnd() {
        leapWithOnePoint(46);
    }

    @Test
    @KnownBug(id = "keel-2", failsWith = "in keyed-out")
    void andFromOneAtItsEnd() {
        leapWithOnePoint(40);
    }

    /// The first input has expired, so the job can go back only to a point from the leap's first seconds.
    private void leapWithOnePoint(int lasts) {
        leapFrom = 55;
        expiresFirstInput = true;
        leapAndCheck(45, lasts, _ -> true, 5, false, false);
    }

    private void leapAndCheck(
            int leap, int lasts, IntPredicate hasInput, int delay, boolean isStampedByBroker, boolean isCutShort) {
        JobSpec spec =
                new JobSpec(1, 4, 1, 2, "secret", Map.of("keyed", List.of(0L))).loading(Map.of("keyed", List.of(0L)));
        Layout layout = new Layout(Flow.graphOf(new Looking("job", delay, hasKeyedTable), Map.of()), spec);
        world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
        Stream.of("shared", "keyed")
                .forEach(name -> topic(name).setProducersClock(isStampedByBroker ? null : trueMs -> trueMs));
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(3 * SECOND);

        run(leapFrom, hasInput);
        world.scheduler().stepWallClocks(leap * 1_000L);
        run(lasts, hasInput);
        world.scheduler().stepWallClocks(-leap * 1_000L);
        send("in", second);
        isQuiet = isCutShort && leap < 100; // A later change would hide a stale row.
        run(MENDED_FOR, _ -> false);
        if (expiresFirstInput) {
            topic("in").trim(1);
        }
        int command = second;
        var accepted =
                requireNonNull(cluster.leader()).setTimeBack(world.scheduler().wallMs(), firstAhead(), Set.of());
        if (isCutShort) {
            Coordinator first = requireNonNull(cluster.leader());
            while (first.losses().isEmpty()) {
                world.scheduler().runFor(MS);
            }
            world.scheduler().runFor(20 * MS);
            cluster.leaders().getFirst().kill();
            world.scheduler().runFor(SECOND - Math.floorMod(world.scheduler().nowNs(), SECOND));
            second++;
            run(10, _ -> false);
            command = second;
            accepted = requireNonNull(cluster.leader()).acceptLosses(Recovery.GO_BACK);
        }
        int lastChange = leap > 100 ? leapFrom + lasts : command + 1;
        int done = command;
        isQuiet = false;
        run(2 * delay + 20, _ -> true);
        world.scheduler().runFor(10 * SECOND);

        assertThat(accepted).isCompleted();
        Map<String, Integer> delays = new LinkedHashMap<>(Map.of("shared-out", delay));
        if (hasKeyedTable) {
            delays.put("keyed-out", 1);
        }
        delays.forEach((sink, lag) -> {
            Map<Integer, List<Integer>> rows = rowsIn(sink);
            assertThat(rows.keySet()).containsExactlyInAnyOrderElementsOf(Set.copyOf(sent));
            rows.forEach((input, answers) -> {
                var standing = assertThat(answers.getLast()).as("the row of input %d in %s", input, sink);
                if (input < leapFrom) {
                    standing.isEqualTo(answers.getFirst());
                } else if (input <= leapFrom + lasts) {
                    standing.isBetween(input - lag, lastChange);
                } else if (input > done + lag) {
                    standing.isBetween(requireNonNull(changed.floor(input - lag - 1)), input - lag);
                } else {
                    standing.isBetween(requireNonNull(changed.floor(input - lag - 1)), Math.max(done, input - lag));
                }
            });
        });
        cluster.nodes().forEach(Node::kill);
    }

    private void run(int seconds, IntPredicate hasInput) {
        for (int until = second + seconds; second < until; second++) {
            if (!isQuiet) {
                send("shared", second);
                send("keyed", second);
                changed.add(second);
            }
            if (hasInput.test(second)) {
                send("in", second);
            }
            world.scheduler().runFor(SECOND);
        }
    }

    private void send(String topic, int number) {
        if (topic.equals("in")) {
            sent.add(number);
        }
        byte[] value = Integer.toString(number).getBytes(UTF_8);
        topic(topic).produce(new Stored.Payload("last".getBytes(UTF_8), value, Map.of()));
    }

    /// As the command finds them.
    private Map<LaneId, Long> firstAhead() {
        long futureMs = world.scheduler().wallMs() + AgreedClock.TOLERANCE_MS;
        Map<LaneId, Long> offsets = new HashMap<>();
        for (LaneId lane : world.layout().lanes()) {
            if (world.layout().stage(lane.stage()).kind() == Stage.Kind.SOURCE) {
                world.input(lane).records().stream()
                        .filter(record -> record.timestampMs() >= futureMs)
                        .findFirst()
                        .ifPresent(first -> offsets.put(lane, first.offset()));
            }
        }
        return offsets;
    }

    /// For each input, the rows of its answers in order.
    private Map<Integer, List<Integer>> rowsIn(String sink) {
        Map<Integer, List<Integer>> rows = new TreeMap<>();
        for (Stored record : topic(sink).records()) {
            String[] words = new String(requireNonNull(record.payload().value()), UTF_8).split(" ", 2);
            rows.computeIfAbsent(Integer.valueOf(words[0]), _ -> new ArrayList<>())
                    .add(Integer.valueOf(words[1]));
        }
        return rows;
    }

    private SimPartition topic(String name) {
        return world.brokers().partition(new Partition(name, 0));
    }
}
