package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Sink;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AdoptedSinkTest {
    private static final Codec<String> TEXT = Codecs.strings();

    private record Writing(String topic, Consumer<Sink<String>> options) implements Job {
        @Override
        public String name() {
            return "bank";
        }

        @Override
        public void define(Flow flow, Params params) {
            options.accept(flow.bridge("in", TEXT, TEXT, BridgeTime.arrival()).sink(topic, value -> value, TEXT));
            flow.startAtGroup("in", "former");
        }
    }

    private static JobTester testerOf(Consumer<Sink<String>> options) {
        return new JobTester(() -> new Writing("out", options));
    }

    @Test
    void itsRecordsHaveTheirLogicalTimesAndOnlyTheJobsHeaders() {
        Headers given = Headers.NONE.with("unit", "km");
        JobTester tester = testerOf(sink -> sink.adopt().headers(_ -> given.with("tw.timestamp", "forged")));
        tester.send("in", "ann", "first");
        tester.advanceTo(70);
        tester.send("in", "ann", "second");

        assertThat(tester.records("out", TEXT, TEXT))
                .containsExactly(new Written<>("ann", "first", given, 0), new Written<>("ann", "second", given, 70));
    }

    @Test
    void aTimestampThatKafkaWouldRefuseRejectsItsInput() {
        JobTester tester = testerOf(
                sink -> sink.key(_ -> "all", TEXT).timestamp(Long::parseLong).adopt());
        for (String timestamp : new String[] {"5", "-1", "3600001", "3600000"}) {
            tester.send("in", "ann", timestamp);
        }
        tester.advance(Duration.ofSeconds(1));

        assertThat(tester.output("out", TEXT, TEXT))
                .containsExactly(new Emitted<>("all", "5", 5), new Emitted<>("all", "3600000", 3_600_000));
        assertThat(tester.rejects())
                .hasSize(2)
                .allMatch(reject -> String.valueOf(reject.reason()).contains("over an hour ahead"));
    }

    @Test
    void whatAnAdoptedTopicCannotHaveIsRefused() {
        assertThatThrownBy(() -> testerOf(sink -> sink.adopt().compacted()))
                .hasMessageContaining("leave out compacted()");
        assertThatThrownBy(() -> testerOf(sink -> sink.timestamp(_ -> 1))).hasMessageContaining("add adopt()");
        assertThatThrownBy(() -> new JobTester(() -> new Writing("in", Sink::adopt)))
                .hasMessageContaining("adopted sink 'in' clashes with bridged topic 'in'");
    }

    @Test
    void anUpgradeMayAdoptAnotherTopicButNotTheJobsOwnSink() {
        JobTester tester = testerOf(_ -> {});
        assertThatThrownBy(() -> tester.upgrade(() -> new Writing("out", Sink::adopt), Map.of()))
                .hasMessageContaining("the topic out would be a sink of");

        tester.upgrade(() -> new Writing("other", Sink::adopt));
        tester.send("in", "ann", "later");

        assertThat(tester.output("other", TEXT, TEXT)).containsExactly(new Emitted<>("ann", "later", 1));
    }
}
