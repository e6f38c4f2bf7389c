package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.SharedTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedTableTest {
    private static final Codec<String> TEXT = Codecs.strings();

    private interface Reading {
        KeyedStream<String, String> of(KeyedStream<String, String> in, SharedTable<String, Long> rates);
    }

    private record Rated(String name, Reading reading) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            reading.of(flow.source("in", TEXT, TEXT), flow.sharedTable("rates", TEXT, Codecs.longs()))
                    .sink("out", TEXT);
        }
    }

    private static JobTester tester(Reading reading) {
        return new JobTester(() -> new Rated("job", reading));
    }

    private static JobTester showingRows() {
        return tester((in, rates) -> in.mapWith("rows", rates, (_, rows) -> rows.toString()));
    }

    private static List<String> output(JobTester tester) {
        return tester.output("out", TEXT, TEXT).stream().map(Emitted::value).toList();
    }

    @Test
    void aChangeTakesEffectAtTheFirstWholeSecondAfterItsDelay() {
        JobTester tester = showingRows();
        tester.send("rates", "usd", 1L);
        tester.send("rates", "eur", 2L);
        tester.send("in", "k", "");
        tester.advanceTo(1_200);
        tester.send("rates", "chf", 3L);
        tester.delete("rates", "usd");
        tester.advanceTo(6_999);
        tester.send("in", "k", "");
        tester.advanceTo(7_000);
        tester.send("in", "k", "");

        assertThat(output(tester)).containsExactly("{eur=2, usd=1}", "{eur=2, usd=1}", "{chf=3, eur=2}");
    }

    @Test
    void aLaterStageReadsTheTableOfItsValuesTime() {
        JobTester tester = tester((in, rates) ->
                in.keyBy("all", _ -> "all", TEXT, TEXT).mapWith("rows", rates, (_, rows) -> rows.toString()));
        tester.advanceTo(1_000);
        tester.send("rates", "usd", 1L);
        tester.send("in", "k", "");
        tester.advanceTo(60_000);

        assertThat(output(tester)).containsExactly("{}");
    }

    @Test
    void onlyALeftJoinKeepsAValueThatHasNoRow() {
        JobTester inner =
                tester((in, rates) -> in.join("j", rates, (_, value) -> value, (value, rate) -> value + rate));
        JobTester left =
                tester((in, rates) -> in.leftJoin("j", rates, (_, value) -> value, (value, rate) -> value + rate));
        for (JobTester tester : List.of(inner, left)) {
            tester.send("rates", "usd", 1L);
            tester.send("in", "k", "usd");
            tester.send("in", "k", "eur");
        }

        assertThat(output(inner)).containsExactly("usd1");
        assertThat(output(left)).containsExactly("usd1", "eurnull");
    }

    @Test
    void aRowThatCannotBeReadRejectsTheInputsThatNeedIt() {
        JobTester iterating = showingRows();
        JobTester joining =
                tester((in, rates) -> in.join("j", rates, (_, value) -> value, (value, rate) -> value + rate));
        for (JobTester tester : List.of(iterating, joining)) {
            tester.send("rates", "usd", 1L);
            tester.send("rates", "eur", 2L);
            tester.sendBytes("rates", "eur".getBytes(UTF_8), new byte[3]);
            tester.send("in", "k", "usd");
            tester.send("in", "k", "eur");
        }

        assertThat(joining.rejects()).singleElement().asString().contains("cannot be read: 'eur'");
        assertThat(output(joining)).containsExactly("usd1");
        assertThat(iterating.rejects()).hasSize(2);
        assertThat(output(iterating)).isEmpty();
    }

    @Test
    void aViewThatThrowsRejectsTheInputsOfThatVersionOnly() {
        JobTester tester = tester(
                (in, rates) -> in.mapWith("mean", rates.derive(rows -> 6 / rows.size()), (_, share) -> "" + share));
        tester.send("in", "k", "");
        tester.advanceTo(1_000);
        tester.send("rates", "usd", 1L);
        tester.advanceTo(6_000);
        tester.send("in", "k", "");

        assertThat(tester.rejects()).singleElement().asString().contains("by zero");
        assertThat(output(tester)).containsExactly("6");
    }

    @Test
    void aFunctionThatChangesAViewIsFoundOut() {
        JobTester tester = tester((in, rates) -> in.mapWith(
                "count", rates.derive(_ -> new AtomicInteger()), (_, count) -> "" + count.incrementAndGet()));
        tester.send("in", "k", "");
        tester.send("in", "k", "");

        assertThatThrownBy(() -> output(tester)).hasMessageContaining("not deterministic");
    }

    @Test
    void aViewCannotBeDerivedInACall() {
        JobTester tester =
                tester((in, rates) -> in.map(_ -> "" + rates.derive(Map::size).hashCode()));
        tester.send("in", "k", "");

        assertThat(tester.rejects()).singleElement().asString().contains("call it once, in define");
    }

    @Test
    void anUpgradeKeepsTheRowsAndCannotDropTheTable() {
        JobTester tester = showingRows();
        tester.send("rates", "usd", 1L);
        tester.upgrade(() ->
                new Rated("job", (in, rates) -> in.mapWith("rows", rates.derive(Map::size), (_, size) -> "" + size)));
        tester.send("in", "k", "");
        assertThat(output(tester)).containsExactly("1");

        record Plain(String name) implements Job {
            @Override
            public void define(Flow flow, Params params) {
                flow.source("in", TEXT, TEXT).sink("out", TEXT);
            }
        }
        assertThatThrownBy(() -> tester.upgrade(() -> new Plain("job"), Map.of(), "rows"))
                .hasMessageContaining("the shared tables were ['rates'");
    }

    @Test
    void aFullTableRefusesOnlyWhatWouldMakeItGrow() {
        JobTester tester = showingRows();
        byte[] large = new byte[4_000_000];
        for (byte key = 0; key < 8; key++) {
            tester.sendBytes("rates", new byte[] {key}, large);
        }

        assertThatThrownBy(() -> tester.sendBytes("rates", new byte[] {8}, large))
                .hasMessageContaining("more than 32 MiB");
        tester.sendBytes("rates", new byte[] {0}, null);
        tester.sendBytes("rates", new byte[] {8}, large);
    }
}
