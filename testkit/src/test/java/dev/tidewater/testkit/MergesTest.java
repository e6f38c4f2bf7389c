package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.tester;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

class MergesTest {
    private static final Windows<String> WINDOWS = Windows.tumbling(Duration.ofMillis(10));

    @Test
    void aBadValueIsRejectedAlone() {
        JobTester tester = run(longs(Long::sum), "1", "x", "2", "4");
        assertThat(seen(tester, "out")).containsExactly("7@10");
        assertThat(tester.rejects()).hasSize(1);
    }

    @Test
    void aBadValueIsRejectedAloneWhereValuesAreCombined() {
        JobTester tester = tester(in -> all(in).map(text -> "" + Long.parseLong(text))
                .window("w", WINDOWS, Aggregate.count())
                .map(Windowed::value));
        List.of("1", "x", "2", "4").forEach(value -> tester.send("in", "k", value));
        tester.advanceTo(20);
        assertThat(tester.combines("all")).isTrue();
        assertThat(seen(tester, "out")).containsExactly("3@10");
        assertThat(tester.rejects()).singleElement().extracting(Output::value).isEqualTo("x".getBytes(UTF_8));
    }

    @Test
    void aMergeMayChangeItsTotals() {
        BinaryOperator<List<String>> sorted = (one, other) -> {
            List<String> both = other instanceof ArrayList<String> mutable ? mutable : new ArrayList<>(other);
            both.addAll(one);
            both.sort(null);
            return both;
        };
        JobTester tester = run(Aggregate.merging(Codecs.listOf(TEXT), List::of, sorted), "c", "a", "d", "b");
        assertThat(seen(tester, "out")).containsExactly("[a, b, c, d]@10");
    }

    @Test
    void aJobsOwnMergeTakesTheValuesOneByOneInOrder() {
        inOrder("1", run(longs((first, _) -> first), "1", "2"));
        inOrder("422", run(longs((a, b) -> (a + b) / 2), "8", "80", "800"));
        inOrder("2", run(Aggregate.<String>count().withMerge(Math::max), "a", "b"));
        inOrder("2", run(Aggregate.<String>count().withMerge((a, _) -> a / (a - 1)), "a", "b"));
        Aggregate<String, Double> rounding =
                Aggregate.merging(Codecs.mapped(TEXT, Double::valueOf, String::valueOf), Double::valueOf, Double::sum);
        inOrder("0.6000000000000001", run(rounding, "0.1", "0.2", "0.3"));
    }

    @Test
    void valuesAreCombinedOnlyIfACountIsTheirOnlyReader() {
        assertThat(run(Aggregate.count()).combines("all")).isTrue();
        assertThat(run(Aggregate.sum(Long::parseLong)).combines("all")).isFalse();
        assertThat(tester(in -> all(in).sessions("s", Duration.ofMillis(1), Aggregate.count()))
                        .combines("all"))
                .isFalse();
        assertThat(tester(in -> {
                            all(in).sink("copy", TEXT);
                            return in;
                        })
                        .combines("all"))
                .isFalse();
        assertThat(tester(in -> {
                            KeyedStream<String, String> keyed = all(in);
                            keyed.sink("copy", TEXT);
                            return keyed.window("w", WINDOWS, Aggregate.count());
                        })
                        .combines("all"))
                .isFalse();
    }

    private static Aggregate<String, Long> longs(BinaryOperator<Long> merge) {
        return Aggregate.merging(Codecs.longs(), Long::valueOf, merge);
    }

    private static KeyedStream<String, String> all(KeyedStream<String, String> in) {
        return in.keyBy("all", _ -> "all", TEXT, TEXT);
    }

    private static JobTester run(Aggregate<String, ?> aggregate, String... values) {
        JobTester tester = tester(
                in -> all(in).map(String::strip).window("w", WINDOWS, aggregate).map(Windowed::value));
        List.of(values).forEach(value -> tester.send("in", "k", value));
        tester.advanceTo(20);
        return tester;
    }

    private static void inOrder(String total, JobTester tester) {
        assertThat(tester.combines("all")).isFalse();
        assertThat(seen(tester, "out")).containsExactly(total + "@10");
    }
}
