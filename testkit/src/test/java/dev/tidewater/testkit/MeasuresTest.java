package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.tester;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Measures;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.internal.graph.Rules;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MeasuresTest {
    private static final Aggregate<String, Measures> ALL = Aggregate.measuring(
            Measure.count("n"),
            Measure.sum("sum", Long::parseLong),
            Measure.min("least", Long::parseLong),
            Measure.max("most", Long::parseLong),
            Measure.minInt("shortest", String::length),
            Measure.maxInt("longest", String::length));

    @Test
    void aWindowHasEachMeasureAndABadValueCountsInNone() {
        JobTester tester = tester(in -> {
            KeyedStream<String, Measures> totals = in.keyBy("all", _ -> "all", TEXT, TEXT)
                    .window("w", Windows.tumbling(Duration.ofMillis(10)), ALL)
                    .map(Windowed::value);
            totals.sink("stored", ALL.codec());
            return totals;
        });
        List.of("-7", "x", "-300", "-20").forEach(value -> tester.send("in", "k", value));
        tester.advanceTo(20);

        assertThat(tester.combines("all")).isTrue();
        assertThat(seen(tester, "out"))
                .containsExactly("{n=3, sum=-327, least=-300, most=-7, shortest=2, longest=4}@10");
        assertThat(tester.rejects()).hasSize(1);
    }

    @Test
    void noOrderOrGroupingChangesATotalThatOverflows() {
        Random random = new Random(1);
        List<Long> numbers = new ArrayList<>(random.longs(40).boxed().toList());
        numbers.addAll(List.of(Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 0L));
        BigInteger sum = numbers.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
        for (int round = 0; round < 100; round++) {
            Collections.shuffle(numbers, random);
            assertThat(inGroups(numbers, random))
                    .hasToString(
                            "{n=44, sum=%d, least=%d, most=%d, shortest=1, longest=20}",
                            sum, Long.MIN_VALUE, Long.MAX_VALUE);
        }
    }

    private static Measures inGroups(List<Long> numbers, Random random) {
        if (numbers.size() == 1) {
            return ALL.first().apply(numbers.getFirst().toString());
        }
        int split = random.nextInt(1, numbers.size());
        byte[] stored = Codecs.encode(ALL.codec(), inGroups(numbers.subList(0, split), random));
        Measures head = Codecs.decode(ALL.codec(), stored);
        return split == numbers.size() - 1
                ? ALL.add().apply(head, numbers.getLast().toString())
                : requireNonNull(ALL.merge()).apply(head, inGroups(numbers.subList(split, numbers.size()), random));
    }

    @Test
    void theStoredFormNamesEachMeasureInItsPlace() {
        assertThat(ALL.codec().type())
                .isEqualTo("measures<n:sum,sum:sum,least:min,most:max,shortest:minInt,longest:maxInt>");
    }

    @Test
    void mistakesAreNamed() {
        assertThatThrownBy(() -> Aggregate.measuring(Measure.count("n"), Measure.count("n")))
                .hasMessageContaining("a name of its own");
        assertThatThrownBy(() -> ALL.first().apply("1").get("mean")).hasMessageContaining("no measure is named 'mean'");
        assertThatThrownBy(() -> Codecs.decode(ALL.codec(), new byte[41])).hasMessageContaining("40 bytes, not 41");
    }

    @Test
    void aSumThatPassesALongIsRejectedUnlessItComesBack() {
        JobTester tester = tester(in -> in.window("w", Windows.tumbling(Duration.ofMillis(10)), ALL)
                .map(window -> window.value().get("sum")));

        List.of(Long.MAX_VALUE, 2L).forEach(value -> tester.send("in", "over", value.toString()));
        List.of(Long.MAX_VALUE, 2L, -9L).forEach(value -> tester.send("in", "back", value.toString()));
        tester.advanceTo(20);

        assertThat(seen(tester, "out")).containsExactly("9223372036854775800@10");
        assertThat(tester.rejects()).singleElement().asString().contains("9223372036854775809");
    }

    @Test
    void inputFromBeforeTheSixthRulesStillWrapsAround() {
        Aggregate<Long, Measures> old =
                Rules.during(Rules.FIFTH, () -> Aggregate.measuring(Measure.sum("sum", Long::longValue)));

        assertThat(old.add().apply(old.first().apply(Long.MAX_VALUE), 1L).get("sum"))
                .isEqualTo(Long.MIN_VALUE);
    }
}
