package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Elements;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListState;
import dev.tidewater.api.SortedEntries;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.TimeToLive;
import dev.tidewater.api.Timeouts;
import dev.tidewater.api.Timers;
import dev.tidewater.api.Windows;
import dev.tidewater.internal.graph.Rules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Lists, cleared maps, deleted timers and collected windows, each beside a model made of the JDK's collections.
class CollectionsTest {
    private static final ListState<Long> LIST = new ListState<>("list", Codecs.longs());
    private static final SortedMapState<Long, Long> MAP = new SortedMapState<>("map", Codecs.longs(), Codecs.longs());
    private static final long FOR_GOOD = Long.MAX_VALUE / 2;

    private final Random random = new Random(1);
    private final List<String> expected = new ArrayList<>();

    private static Job jobOf(BiConsumer<String, Context<String, String>> obey, State state, long lifeMs) {
        TimeToLive[] lives = lifeMs == FOR_GOOD
                ? new TimeToLive[0]
                : new TimeToLive[] {state.expiresAfter(Duration.ofMillis(lifeMs))};
        return Jobs.pipe(in -> in.process("f", Jobs.function(obey, state), lives));
    }

    private static void useList(String command, Context<String, String> context) {
        Elements<Long> list = context.list(LIST);
        switch (command) {
            case "add" -> list.add(context.timeMs());
            case "first" -> context.emit(list.isEmpty() ? "none" : list.getFirst() + " " + list.removeFirst());
            case "last" -> context.emit(list.isEmpty() ? "none" : list.getLast() + " " + list.removeLast());
            case "clear" -> list.clear();
            default ->
                context.emit(list.size() + " " + list.toList() + (list.isEmpty() ? "" : list.get(list.size() / 2)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {FOR_GOOD, 3, 90})
    void aListIsADeque(long lifeMs) {
        JobTester tester = new JobTester(() -> jobOf(CollectionsTest::useList, LIST, lifeMs));
        Deque<Long> model = new ArrayDeque<>();
        for (long nowMs = 1; nowMs < 6_000; nowMs += random.nextInt(100) == 0 ? 50 : 1) {
            long goneMs = nowMs - lifeMs;
            model.removeIf(addedMs -> addedMs <= goneMs);
            int draw = random.nextInt(200);
            String command =
                    draw < 140 ? "add" : draw < 160 ? "first" : draw < 180 ? "last" : draw < 199 ? "show" : "clear";
            Jobs.sendAt(tester, nowMs, command);
            switch (command) {
                case "add" -> model.add(nowMs);
                case "clear" -> model.clear();
                case "show" ->
                    expected.add("%d %s%s@%d"
                            .formatted(
                                    model.size(),
                                    model,
                                    model.isEmpty() ? "" : List.copyOf(model).get(model.size() / 2),
                                    nowMs));
                default -> {
                    Long taken = command.equals("first") ? model.pollFirst() : model.pollLast();
                    expected.add((taken == null ? "none" : taken + " " + taken) + "@" + nowMs);
                }
            }
            if (draw % 50 == 0) {
                tester.moveState();
            }
        }
        assertThat(Jobs.seen(tester, "out")).isEqualTo(expected);
        if (lifeMs == FOR_GOOD) {
            tester.send("in", "k", "clear");
        }
        tester.advance(Duration.ofSeconds(1));
        assertThat(tester.stateSize()).isZero();
    }

    private static void useMap(String command, Context<String, String> context) {
        SortedEntries<Long, Long> map = context.map(MAP);
        switch (command) {
            case "clear" -> map.clear();
            case "show" -> {
                List<Map.Entry<Long, Long>> all = new ArrayList<>();
                map.forEach(all::add);
                context.emit(map.isEmpty() + " " + all);
            }
            default -> {
                long key = Long.parseLong(command);
                if (key < 0) {
                    map.remove(-key);
                } else {
                    map.put(key, context.timeMs());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {FOR_GOOD, 3, 400})
    void aSortedMapIsClearedAndExpires(long lifeMs) {
        JobTester tester = new JobTester(() -> jobOf(CollectionsTest::useMap, MAP, lifeMs));
        Map<Long, Long> model = new TreeMap<>();
        for (long nowMs = 1; nowMs < 6_000; nowMs++) {
            long goneMs = nowMs - lifeMs;
            model.values().removeIf(putMs -> putMs <= goneMs);
            long key = random.nextLong(-500, 3_000);
            if (nowMs % 2_500 == 0) {
                Jobs.sendAt(tester, nowMs, "clear");
                model.clear();
            } else if (nowMs % 100 == 1) {
                tester.moveState();
                Jobs.sendAt(tester, nowMs, "show");
                expected.add(model.isEmpty() + " " + model.entrySet() + "@" + nowMs);
            } else {
                Jobs.sendAt(tester, nowMs, "" + key);
                Long _ = key < 0 ? model.remove(-key) : model.put(key, nowMs);
            }
        }
        assertThat(Jobs.seen(tester, "out")).isEqualTo(expected);
        if (lifeMs == FOR_GOOD) {
            tester.send("in", "k", "clear");
        }
        tester.advance(Duration.ofSeconds(1));
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void whatAShorterLifeHasTakenDoesNotComeBack() {
        record Case(BiConsumer<String, Context<String, String>> obey, State state, String left) {}
        for (Case each : List.of(
                new Case(CollectionsTest::useList, LIST, "2 [800, 900]900"),
                new Case(CollectionsTest::useMap, MAP, "false [800=800, 900=900]"))) {
            JobTester tester = new JobTester(() -> jobOf(each.obey, each.state, 5_000));
            for (long nowMs = 100; nowMs < 1_000; nowMs += 100) {
                Jobs.sendAt(tester, nowMs, each.state.equals(LIST) ? "add" : "" + nowMs);
            }
            tester.upgrade(() -> jobOf(each.obey, each.state, 250));
            Jobs.sendAt(tester, 1_000, "show");
            tester.upgrade(() -> jobOf(each.obey, each.state, 5_000));
            Jobs.sendAt(tester, 1_100, "show");
            assertThat(Jobs.seen(tester, "out")).containsExactly(each.left + "@1000", each.left + "@1100");
            tester.advance(Duration.ofSeconds(10));
            assertThat(tester.stateSize()).isZero();
        }
    }

    private static void useTimers(String command, Context<String, String> context) {
        String[] words = command.split(" ", -1);
        long timeMs = Long.parseLong(words[1]);
        long tag = Long.parseLong(words[2]);
        switch (words[0]) {
            case "set" -> context.setTimer(timeMs, tag);
            case "timeout" -> context.setTimeout(timeMs, tag);
            default -> context.deleteTimer(timeMs, tag);
        }
    }

    @Test
    void aTimerFiresIfItWasSetAfterItWasLastDeleted() {
        JobTester tester =
                Jobs.tester(in -> in.process("f", Jobs.function(CollectionsTest::useTimers, Timers.DELETABLE)));
        TreeSet<List<Long>> model = new TreeSet<>(
                Comparator.<List<Long>, Long>comparing(List::getFirst).thenComparing(List::getLast));
        for (long nowMs = 1; nowMs < 2_020; nowMs++) {
            tester.advanceTo(nowMs);
            while (!model.isEmpty() && model.first().getFirst() == nowMs) {
                expected.add("timer" + model.removeFirst().getLast() + "@" + nowMs);
            }
            while (nowMs < 2_000 && random.nextInt(5) > 0) {
                List<Long> timer = List.of(nowMs + random.nextInt(-2, 8), random.nextLong(-1, 2));
                boolean sets = timer.getFirst() > nowMs && random.nextBoolean();
                tester.send("in", "k", (sets ? "set " : "delete ") + timer.getFirst() + " " + timer.getLast());
                boolean _ = sets ? model.add(timer) : model.remove(timer);
            }
        }
        assertThat(Jobs.seen(tester, "out")).isEqualTo(expected);
        assertThat(tester.rejects()).isEmpty();
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void deletingATimerSparesATimeoutAndNeedsItsState() {
        JobTester tester =
                Jobs.tester(in -> in.process("f", Jobs.function(CollectionsTest::useTimers, Timeouts.STATE)));
        List.of("timeout 9 1", "set 9 1", "set 9 2", "delete 9 2").forEach(command -> tester.send("in", "k", command));
        assertThat(tester.rejects()).singleElement().asString().contains("Timers.DELETABLE");
        tester.upgrade(() -> Jobs.pipe(
                in -> in.process("f", Jobs.function(CollectionsTest::useTimers, Timeouts.STATE, Timers.DELETABLE))));
        Jobs.sendAt(tester, 5, "delete 9 1");
        tester.advanceTo(10);
        assertThat(Jobs.seen(tester, "out")).containsExactly("timer1@9", "timer2@9");
    }

    @Test
    void slidingWindowsAndSessionsGiveTheirValuesInOrder() {
        Windows<String> sliding = Windows.sliding(Duration.ofMillis(300), Duration.ofMillis(100))
                .byOwnTime(value -> Long.parseLong(value.strip()), Duration.ofMillis(50));
        JobTester tester = Defined.tester(flow -> {
            var in = flow.source("in", TEXT, TEXT);
            in.collect("windows", sliding, TEXT)
                    .map(all -> all.startMs() + "" + all.value())
                    .sink("windows", TEXT);
            in.collectSessions("sessions", Duration.ofMillis(20), TEXT)
                    .map(all -> all.value().toString())
                    .sink("sessions", TEXT);
        });
        Map<Long, List<String>> windows = new TreeMap<>();
        List<List<String>> sessions = new ArrayList<>();
        for (long nowMs = 1_000; nowMs < 5_000; nowMs++) {
            if (sessions.isEmpty() || random.nextInt(100) == 0) {
                nowMs += 19;
                sessions.add(new ArrayList<>());
            }
            long ownMs = nowMs - random.nextInt(40);
            String value = ownMs + " ".repeat(random.nextInt(50) == 0 ? 3_000 : random.nextInt(30));
            Jobs.sendAt(tester, nowMs, value);
            sessions.getLast().add(value);
            for (long startMs = ownMs / 100 * 100; startMs > ownMs - 300; startMs -= 100) {
                windows.computeIfAbsent(startMs, _ -> new ArrayList<>()).add(value);
            }
            if (nowMs % 500 == 0) {
                tester.moveState();
            }
        }
        tester.advance(Duration.ofSeconds(1));

        windows.forEach((startMs, all) -> expected.add(startMs + "" + all + "@" + (startMs + 350)));
        assertThat(Jobs.seen(tester, "windows")).isEqualTo(expected);
        assertThat(tester.output("sessions", TEXT, TEXT))
                .map(Emitted::value)
                .isEqualTo(sessions.stream().map(Object::toString).toList());
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aCollectedValueIsReadNoMoreOftenInALargeWindow() {
        AtomicLong reads = new AtomicLong();
        var counted = Codecs.mapped(TEXT, text -> reads.incrementAndGet() > 0 ? text : "", (String text) -> text);
        JobTester tester = Jobs.tester(in -> in.collect("all", Windows.tumbling(Duration.ofSeconds(1)), counted)
                .map(all -> all.value().size()));
        for (int i = 0; i < 5_000; i++) {
            tester.send("in", "k", "value " + i);
        }
        assertThat(Defined.output(tester)).containsExactly("5000");
        assertThat(reads.get()).as("JobTester repeats each call").isLessThan(5 * 5_000);
    }

    @Test
    void aClusterWithEarlierNodesIsRefusedAList() {
        Job job = jobOf(CollectionsTest::useList, LIST, FOR_GOOD);
        assertThatThrownBy(() -> Rules.during(Rules.SIXTH, () -> Flow.graphOf(job, Map.of())))
                .hasMessageContaining("before 0.7.0");
    }

    record Before(long number) {}

    record After(String number) {}

    @Test
    void anUpgradeNoticesAnotherClassOfCollectedValues() {
        Windows<Before> before = Windows.tumbling(Duration.ofSeconds(1));
        Windows<After> after = Windows.tumbling(Duration.ofSeconds(1));
        JobTester tester =
                Jobs.tester(in -> in.map(_ -> new Before(1)).collect("all", before, Codecs.json(Before.class)));
        assertThatThrownBy(() -> tester.upgrade(() ->
                        Jobs.pipe(in -> in.map(After::new).collect("all", after, Codecs.json(After.class)))))
                .hasMessageContaining("number");
    }
}
