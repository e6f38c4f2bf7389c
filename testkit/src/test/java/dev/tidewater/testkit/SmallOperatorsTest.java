package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Either;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallOperatorsTest {
    private static final Codec<Long> LONGS = Codecs.longs();

    private final Random random = new Random(1);

    @Test
    void flatMapGivesAnyNumberOfValues() {
        JobTester tester =
                Jobs.tester(in -> in.flatMap("lines", text -> text.lines().toList()));
        Stream.of("a\nb", "", "c").forEach(text -> tester.send("in", "k", text));
        assertThat(Jobs.seen(tester, "out")).containsExactly("a@0", "b@0", "c@0");
    }

    @Test
    void aRunningTotalStartsAfreshOnceIdle() {
        JobTester tester = Jobs.tester(in -> in.aggregate("sum", Aggregate.sum(Long::parseLong), ofMillis(10)));
        Jobs.sendAt(tester, 0, "1");
        tester.send("in", "other", "100");
        Jobs.sendAt(tester, 9, "2");
        Jobs.sendAt(tester, 18, "4");
        Jobs.sendAt(tester, 28, "8");
        assertThat(Jobs.seen(tester, "out")).containsExactly("1@0", "100@0", "3@9", "7@18", "8@28");
    }

    @Test
    void aTopIsTheStartOfAllValuesSorted() {
        Comparator<String> byScore = Comparator.comparingInt(value -> Integer.parseInt(value.substring(1)));
        JobTester plain = Jobs.tester(in -> in.aggregate("top", Aggregate.top(4, byScore, TEXT)));
        JobTester byId =
                Jobs.tester(in -> in.aggregate("top", Aggregate.top(4, byScore, value -> value.charAt(0), TEXT)));
        List<String> all = new ArrayList<>();
        List<String> tops = new ArrayList<>();
        List<String> topsById = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            all.add(Character.toString('a' + random.nextInt(8)) + random.nextInt(3 + i / 10));
            plain.send("in", "k", all.getLast());
            byId.send("in", "k", all.getLast());
            List<String> sorted = all.stream().sorted(byScore.reversed()).toList();
            Set<Character> ids = new HashSet<>();
            tops.add(sorted.stream().limit(4).toList() + "@0");
            topsById.add(sorted.stream()
                            .filter(value -> ids.add(value.charAt(0)))
                            .limit(4)
                            .toList() + "@0");
        }
        assertThat(Jobs.seen(plain, "out")).isEqualTo(tops);
        assertThat(Jobs.seen(byId, "out")).isEqualTo(topsById);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 30, Integer.MAX_VALUE})
    void soIsAWindowsTop(int count) {
        Comparator<String> byScore = Comparator.comparingInt(value -> Integer.parseInt(value.substring(1)));
        Windows<String> windows = Windows.tumbling(ofMillis(10));
        JobTester plain = Jobs.tester(in ->
                in.window("top", windows, Aggregate.top(count, byScore, TEXT)).map(Windowed::value));
        JobTester byId = Jobs.tester(in -> in.window(
                        "top", windows, Aggregate.top(count, byScore, value -> value.charAt(0), TEXT))
                .map(Windowed::value));
        List<String> tops = new ArrayList<>();
        List<String> topsById = new ArrayList<>();
        for (int endMs = 10; endMs <= 500; endMs += 10) {
            List<String> all = Stream.generate(() -> Character.toString('a' + random.nextInt(12)) + random.nextInt(25))
                    .limit(1 + random.nextInt(100))
                    .toList();
            for (JobTester tester : List.of(plain, byId)) {
                all.forEach(value -> tester.send("in", "k", value));
                tester.advanceTo(endMs);
            }
            List<String> sorted = all.stream().sorted(byScore.reversed()).toList();
            Set<Character> ids = new HashSet<>();
            tops.add(sorted.stream().limit(count).toList() + "@" + endMs);
            topsById.add(sorted.stream()
                            .filter(value -> ids.add(value.charAt(0)))
                            .limit(count)
                            .toList() + "@" + endMs);
        }
        assertThat(Jobs.seen(plain, "out")).isEqualTo(tops);
        assertThat(Jobs.seen(byId, "out")).isEqualTo(topsById);
    }

    @Test
    void aWindowsTopComparesAValueWithFewOfThoseThatItHas() {
        AtomicInteger comparisons = new AtomicInteger();
        Comparator<String> counting = (one, other) -> {
            comparisons.incrementAndGet();
            return one.compareTo(other);
        };
        JobTester tester =
                Jobs.tester(in -> in.window("top", Windows.tumbling(ofMillis(10)), Aggregate.top(250, counting, TEXT)));
        random.ints(1_000).forEach(value -> tester.send("in", "k", Integer.toString(value)));
        assertThat(comparisons).hasValueBetween(1_000, 20 * 1_000);
    }

    @Test
    void aUnionHasEveryStreamInOrderOfTime() {
        JobTester tester = new JobTester(() -> Jobs.job(flow -> {
            var in = flow.source("in", TEXT, TEXT);
            var counts = in.window("w", Windows.tumbling(ofMillis(5)), Aggregate.count())
                    .map(count -> "n" + count.value());
            flow.union("all", TEXT, TEXT, List.of(in, flow.source("more", TEXT, TEXT), counts, in))
                    .sink("out", TEXT);
        }));
        tester.send("more", "k", "a");
        Jobs.sendAt(tester, 1, "b");
        tester.advanceTo(7);
        tester.send("more", "k", "c");
        tester.advanceTo(10);
        assertThat(Jobs.seen(tester, "out")).containsExactly("a@0", "b@1", "b@1", "n1@5", "c@7");
    }

    private static JobTester windowJoin(Windows<Either<Long, Long>> windows) {
        return new JobTester(() -> Jobs.job(flow -> {
            var left = flow.source("left", TEXT, LONGS).byKey(LONGS);
            var pairs = flow.windowJoin(
                    "j", TEXT, left, flow.source("right", TEXT, LONGS).byKey(LONGS), windows);
            pairs.results()
                    .map(pair -> pair.startMs() + ":" + pair.value().left() + ","
                            + pair.value().right())
                    .sink("out", TEXT);
            pairs.late()
                    .map(either -> either.fold(String::valueOf, String::valueOf))
                    .sink("late", TEXT);
        }));
    }

    @Test
    void aWindowJoinPairsWhatEachWindowGotInTime() {
        record Sent(String topic, long ownMs, long atMs) {
            boolean isIn(long startMs) {
                return ownMs >= startMs && ownMs < startMs + 25;
            }
        }
        JobTester tester = windowJoin(Windows.sliding(ofMillis(25), ofMillis(10))
                .byOwnTime(either -> either.fold(left -> left, right -> right), ofMillis(20)));
        List<Sent> earlier = new ArrayList<>();
        List<String> pairs = new ArrayList<>();
        List<String> late = new ArrayList<>();
        for (long nowMs = 0; nowMs < 600; nowMs += random.nextInt(5)) {
            Sent sent = new Sent(random.nextBoolean() ? "left" : "right", nowMs + 20 - random.nextInt(80), nowMs);
            tester.advanceTo(sent.atMs);
            tester.send(sent.topic, "k", sent.ownMs);
            boolean isLate = false;
            for (long startMs = -100; startMs < 700; startMs += 10) {
                boolean isOpen = nowMs < startMs + 45;
                isLate |= sent.isIn(startMs) && !isOpen;
                for (Sent other : earlier) {
                    if (isOpen && sent.isIn(startMs) && other.isIn(startMs) && !other.topic.equals(sent.topic)) {
                        boolean isLeft = sent.topic.equals("left");
                        pairs.add(startMs + ":" + (isLeft ? sent : other).ownMs + "," + (isLeft ? other : sent).ownMs
                                + "@" + nowMs);
                    }
                }
            }
            if (isLate) {
                late.add(sent.ownMs + "@" + nowMs);
            }
            earlier.add(sent);
        }
        tester.advanceTo(1_000);
        assertThat(Jobs.seen(tester, "out")).isNotEmpty().containsExactlyInAnyOrderElementsOf(pairs);
        assertThat(Jobs.seen(tester, "late")).isNotEmpty().containsExactlyInAnyOrderElementsOf(late);
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aLargeWindowOfAJoinIsEmptiedInSteps() {
        JobTester tester = windowJoin(Windows.tumbling(ofMillis(10)));
        for (long i = 0; i < 1_100; i++) {
            tester.send("left", "k", i);
        }
        tester.advanceTo(10);
        tester.send("right", "k", 0L);
        tester.advanceTo(30);
        assertThat(Jobs.seen(tester, "out")).isEmpty();
        assertThat(tester.stateSize()).isZero();
    }
}
