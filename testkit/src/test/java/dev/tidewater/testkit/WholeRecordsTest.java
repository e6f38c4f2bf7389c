package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Received;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WholeRecordsTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final BridgeTime OWN =
            BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.COUNT_ON_ARRIVAL);
    private static final Headers TRACED = Headers.NONE.with("trace", "t1");

    private record Defined(String name, Consumer<Flow> definition) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            definition.accept(flow);
        }
    }

    public record Traced(String text, Headers headers) {}

    private static JobTester testing(Consumer<Flow> definition) {
        return new JobTester(() -> new Defined("job", definition));
    }

    private static List<String> values(JobTester tester) {
        return tester.output("out", TEXT, TEXT).stream().map(Emitted::value).toList();
    }

    @Test
    void headersKeepTheirOrderTheirRepeatsAndTheirNullsAcrossStages() {
        JobTester tester = testing(flow -> {
            var records = flow.source("in", TEXT, TEXT).records();
            records.keyBy("again", _ -> "all", TEXT, Received.codec(TEXT))
                    .sink("out", Received::value, TEXT)
                    .headers(Received::headers);
            records.map(record -> new Traced(record.value(), record.headers().only("trace")))
                    .keyBy("own", _ -> "all", TEXT, Codecs.json(Traced.class))
                    .sink("own", Traced::text, TEXT)
                    .headers(Traced::headers);
        });
        Headers odd =
                TRACED.with("null", (byte[]) null).with("", new byte[] {-1}).with("trace", "é");
        tester.send("in", "k", "v", odd.with("tw", "another job's").with("tidewater.origin", "too"));
        tester.advanceTo(1);
        assertThat(tester.records("out", TEXT, TEXT)).containsExactly(new Written<>("all", "v", odd, 0));
        assertThat(tester.records("own", TEXT, TEXT).getFirst().headers()).hasToString("[trace=7431, trace=c3a9]");
        assertThat(odd.text("trace")).isEqualTo("é");
        assertThat(odd.bytes("absent")).isNull();
        assertThatThrownBy(() -> odd.text("")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aLateRecordShowsItsOwnTimestamp() {
        JobTester tester = testing(flow -> flow.bridge("in", TEXT, TEXT, OWN, _ -> "deleted")
                .records()
                .map(record -> record.value() + " " + record.timestampMs())
                .sink("out", TEXT));
        tester.advanceTo(9_000);
        tester.send("in", "k", "late", 5);
        tester.send("in", "k", "unstamped", -1);
        tester.delete("in", "k");
        tester.advanceTo(11_000);
        assertThat(values(tester)).containsExactly("late 5", "unstamped -1", "deleted 9000");
    }

    @Test
    void aSinkChoosesKeysAndTellsTombstonesFromEmptyValues() {
        JobTester tester = testing(flow -> flow.source("in", TEXT, TEXT)
                .sink("out", line -> line.substring(line.indexOf('=') + 1), TEXT)
                .key(line -> line.substring(0, line.indexOf('=')), TEXT)
                .tombstoneIf(line -> line.endsWith("gone"))
                .compacted());
        List.of("a=1", "b=", "=keyless", "a=gone").forEach(line -> tester.send("in", "k", line));
        tester.advanceTo(1);
        assertThat(tester.records("out", TEXT, TEXT))
                .map(record -> record.key() + ":" + record.value())
                .containsExactly("a:1", "b:", "a:null");
        assertThat(tester.rejects()).singleElement().asString().contains("is empty");
        assertThatThrownBy(() -> values(tester)).hasMessageContaining("records(");
    }

    @Test
    void vastHeadersRejectOnlyAnInputThatAsksForThem() {
        JobTester tester = testing(flow -> flow.source("in", TEXT, TEXT)
                .records()
                .map(record -> record.value().equals("asks") ? record.headers().toString() : "" + record.isWhole())
                .sink("out", TEXT));
        List.of("asks", "not").forEach(value -> tester.send("in", "k", value, TRACED.with("x", new byte[32 << 10])));
        assertThat(values(tester)).containsExactly("false");
        assertThat(tester.rejects()).singleElement().asString().contains("more than 32768 bytes");
    }

    @Test
    void aKeylessTopicIsKeyedByItsContents() {
        JobTester tester = testing(flow -> flow.keylessBridge("in", TEXT, BridgeTime.arrival())
                .keyBy("keyed", value -> value.substring(0, 1), TEXT, TEXT)
                .sink("out", TEXT));
        tester.sendBytes("in", null, "ann".getBytes(UTF_8));
        tester.send("in", 3, "bob");
        tester.advanceTo(1);
        assertThat(tester.output("out", TEXT, TEXT))
                .containsExactly(new Emitted<>("a", "ann", 0), new Emitted<>("b", "bob", 0));
    }

    @Test
    void aBridgeLeavesOutTheHistoryBeforeItsStart() {
        assertThat(bridged(flow -> flow.startAt("in", Instant.ofEpochMilli(20))))
                .containsExactly("20", "15", "live");
        assertThat(bridged(flow -> flow.startAtEnd("in"))).containsExactly("live");
    }

    private static List<String> bridged(Consumer<Flow> start) {
        JobTester tester = testing(flow -> {
            flow.bridge("in", TEXT, TEXT, BridgeTime.arrival()).sink("out", TEXT);
            start.accept(flow);
        });
        List.of(19, 20, 15).forEach(stampMs -> tester.send("in", "k", stampMs.toString(), stampMs));
        tester.advanceTo(100);
        tester.send("in", "k", "live");
        return values(tester);
    }

    @Test
    void anUpgradeMayAddHeadersToASinkButNotCompactItOrRekeyABridge() {
        JobTester tester =
                testing(flow -> flow.bridge("in", Codecs.ints(), TEXT, OWN).sink("out", TEXT));
        Consumer<Consumer<Flow>> upgrade = next -> tester.upgrade(() -> new Defined("job", next));
        assertThatThrownBy(() -> upgrade.accept(flow -> flow.bridge("in", Codecs.ints(), TEXT, OWN)
                        .sink("out", value -> value, TEXT)
                        .compacted()))
                .hasMessageContaining("begin or cease to be compacted");
        assertThatThrownBy(() -> upgrade.accept(
                        flow -> flow.keylessBridge("in", TEXT, OWN).sink("out", TEXT)))
                .hasMessageContaining("the key type of bridge in");

        upgrade.accept(flow -> flow.bridge("in", Codecs.ints(), TEXT, OWN)
                .records()
                .sink("out", Received::value, TEXT)
                .headers(Received::headers));
        tester.send("in", 7, "v", TRACED);
        tester.advanceTo(5_000);
        assertThat(tester.records("out", Codecs.ints(), TEXT)).containsExactly(new Written<>(7, "v", TRACED, 1));
    }
}
