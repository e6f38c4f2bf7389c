package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Revision;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.api.WithLate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Compares the operators that revise their results with models that keep every value, and forget nothing.
class OwnTimeTest {
    private static final long GAP_MS = 10;
    private static final long LATENESS_MS = 120;
    private static final long END_MS = 2_000;

    /// Lists its values' own times in order, and changes the totals that it is given.
    private static final Aggregate<Long, List<Long>> ALL =
            Aggregate.merging(Codecs.listOf(Codecs.longs()), value -> new ArrayList<>(List.of(value)), (all, more) -> {
                all.addAll(more);
                all.sort(null);
                return all;
            });

    private record Sent(long ownMs, long atMs) {}

    private final List<Sent> admitted = new ArrayList<>();

    private static JobTester tester(Function<KeyedStream<String, Long>, WithLate<String, ?, Long>> operator) {
        return new JobTester(() -> Jobs.job(flow -> {
            var both = operator.apply(flow.source("in", TEXT, TEXT).map(Long::parseLong));
            both.results().map(Object::toString).sink("out", TEXT);
            both.late().map(Object::toString).sink("late", TEXT);
        }));
    }

    /// Also checks which values are late, and that nothing is left.
    private List<String> feed(JobTester tester, long seed) {
        Random random = new Random(seed);
        List<String> late = new ArrayList<>();
        for (long nowMs = 0; nowMs < END_MS - 500; nowMs += random.nextLong(8 * seed)) {
            long ownMs = nowMs + 30 - random.nextInt(170);
            Jobs.sendAt(tester, nowMs, String.valueOf(ownMs));
            if (nowMs - ownMs > LATENESS_MS) {
                late.add(ownMs + "@" + nowMs);
            } else {
                admitted.add(new Sent(ownMs, nowMs));
            }
        }
        tester.advanceTo(END_MS);
        assertThat(Jobs.seen(tester, "late")).isNotEmpty().isEqualTo(late);
        assertThat(tester.rejects()).isEmpty();
        assertThat(tester.stateSize()).isZero();
        return Jobs.seen(tester, "out");
    }

    private static WithLate<String, Revision<List<Long>>, Long> sessions(KeyedStream<String, Long> in) {
        return in.sessionsByOwnTime("s", value -> value, ofMillis(GAP_MS), ofMillis(LATENESS_MS), ALL);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void sessionsAreThoseOfAllValuesSoFar(long seed) {
        List<String> seen = feed(tester(OwnTimeTest::sessions), seed);

        List<String> expected = new ArrayList<>();
        List<Windowed<List<Long>>> standing = List.of();
        for (long nowMs = 0; nowMs < END_MS; nowMs++) {
            for (long throughMs : new long[] {nowMs - 1, nowMs}) {
                List<Windowed<List<Long>>> next = quietSessions(throughMs, nowMs);
                expected.addAll(revisions(standing, next, true, nowMs));
                expected.addAll(revisions(next, standing, false, nowMs));
                standing = next;
            }
        }
        assertThat(seen).containsExactlyInAnyOrderElementsOf(expected).anyMatch(each -> each.contains("=true"));
    }

    private static List<String> revisions(
            List<Windowed<List<Long>>> these, List<Windowed<List<Long>>> butNot, boolean withdraws, long nowMs) {
        return these.stream()
                .filter(session -> !butNot.contains(session))
                .map(session -> new Revision<>(session, withdraws) + "@" + nowMs)
                .toList();
    }

    private List<Windowed<List<Long>>> quietSessions(long sentThroughMs, long nowMs) {
        List<List<Sent>> runs = new ArrayList<>();
        byOwnTime(sentThroughMs).forEach(sent -> {
            if (runs.isEmpty() || sent.ownMs - runs.getLast().getLast().ownMs >= GAP_MS) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(sent);
        });
        return runs.stream()
                .map(run -> new Windowed<>(
                        run.getFirst().ownMs,
                        run.getLast().ownMs + GAP_MS,
                        run.stream().mapToLong(Sent::atMs).max().orElseThrow() + GAP_MS,
                        run.stream().map(Sent::ownMs).toList()))
                .filter(session -> session.timeMs() <= nowMs)
                .toList();
    }

    private Stream<Sent> byOwnTime(long sentThroughMs) {
        return admitted.stream()
                .filter(sent -> sent.atMs <= sentThroughMs)
                .sorted(Comparator.comparingLong(Sent::ownMs));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aWindowThatOpensAgainGivesItsWholeTotal(long seed) {
        Windows<Long> windows = Windows.sliding(ofMillis(50), ofMillis(20)).byOwnTime(value -> value, ofMillis(15));
        List<String> seen = feed(tester(in -> in.runningWindow("w", windows, ofMillis(LATENESS_MS), ALL)), seed);

        List<String> expected = new ArrayList<>();
        Stream.iterate(-200L, startMs -> startMs < END_MS, startMs -> startMs + 20)
                .forEach(startMs -> {
                    long closingMs = -1;
                    for (Sent sent : admitted) {
                        if (sent.ownMs >= startMs && sent.ownMs < startMs + 50 && sent.atMs >= closingMs) {
                            closingMs = (sent.atMs < startMs + 65 ? startMs + 50 : sent.atMs) + 15;
                            List<Long> all = byOwnTime(closingMs - 1)
                                    .map(Sent::ownMs)
                                    .filter(ownMs -> ownMs >= startMs && ownMs < startMs + 50)
                                    .toList();
                            expected.add(new Windowed<>(startMs, startMs + 50, closingMs, all) + "@" + closingMs);
                        }
                    }
                });
        assertThat(seen).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aBusySessionHoldsThreeItems() {
        JobTester tester = tester(OwnTimeTest::sessions);
        for (long nowMs = 0; nowMs < 100; nowMs++) {
            Jobs.sendAt(tester, nowMs, String.valueOf(nowMs));
        }
        assertThat(tester.stateSize()).isEqualTo(3);
    }

    @Test
    void wrongClocksHoldNothing() {
        JobTester tester = tester(OwnTimeTest::sessions);
        Stream.of(Long.MIN_VALUE, 86_400_001L, Long.MAX_VALUE)
                .forEach(ownMs -> Jobs.sendAt(tester, 0, ownMs.toString()));
        assertThat(Jobs.seen(tester, "late")).hasSize(3);
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aRejectedResultIsNotWithdrawnAndAReaderCannotChangeASession() {
        JobTester tester =
                Jobs.tester(in -> sessions(in.map(Long::parseLong)).results().map(revision -> {
                    List<Long> all = revision.session().value();
                    if (all.size() == 1) {
                        throw new IllegalArgumentException("too short");
                    }
                    String text = (revision.isWithdrawal() ? "-" : "+") + all;
                    all.clear();
                    return text;
                }));
        Jobs.sendAt(tester, 0, "0");
        Jobs.sendAt(tester, 20, "1");
        Jobs.sendAt(tester, 40, "2");
        tester.advanceTo(END_MS);
        assertThat(Jobs.seen(tester, "out")).containsExactly("+[0, 1]@30", "-[0, 1]@40", "+[0, 1, 2]@50");
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void sessionsNeedAMerge() {
        assertThatThrownBy(() -> tester(in -> in.sessionsByOwnTime(
                        "s", value -> value, ofMillis(1), ofMillis(1), Aggregate.reduce(Codecs.longs(), Long::max))))
                .hasMessageContaining("withMerge");
    }

    @Test
    void aValueThatATimerHasEmittedCanBeLateToo() {
        JobTester tester = tester(in -> sessions(
                in.orderBy("held", _ -> 1_000, ofMillis(5), Codecs.longs()).inOrder()));

        Jobs.sendAt(tester, 1_000, "7");
        tester.advanceTo(END_MS);

        assertThat(Jobs.seen(tester, "late")).containsExactly("7@1005");
    }
}
