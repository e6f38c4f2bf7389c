package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.TableTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtobufKeysTest {
    private static final Codec<Int32Value> HOURS = Codecs.protobuf(Int32Value.getDefaultInstance());

    @Test
    void aKeyOfDefaultsIsAKeyLikeAnyOther() {
        JobTester tester = Defined.tester(flow -> {
            var counts = flow.source("in", Codecs.strings(), Codecs.ints())
                    .keyBy("by-hour", Int32Value::of, HOURS, Codecs.ints())
                    .aggregate("count", Aggregate.count())
                    .map(String::valueOf);
            counts.sink("out", Codecs.strings());
            counts.sink("keyed", Codecs.strings());
        });
        List.of(0, 1, 0).forEach(hour -> tester.send("in", "k", hour));

        assertThat(Defined.output(tester)).containsExactlyInAnyOrder("1", "1", "2");
        assertThat(tester.output("keyed", HOURS, Codecs.strings()))
                .map(each -> each.key().getValue() + ": " + each.value())
                .containsExactlyInAnyOrder("0: 1", "1: 1", "0: 2");
        assertThat(tester.output("keyed", HOURS, Codecs.strings()))
                .map(each -> each.key())
                .as("the keys as another job reads them")
                .containsOnly(Int32Value.of(0), Int32Value.of(1));
    }

    @Test
    void aKeyedTableDoesNotDenyARowThatItCannotHaveRead() {
        JobTester tester = Defined.tester(flow -> flow.leftJoin(
                        "join",
                        flow.source("in", Codecs.strings(), Codecs.ints()).by(Int32Value::of, Codecs.ints()),
                        flow.keyedTable("rows", HOURS, Codecs.strings(), TableTime.loadedFirst()),
                        (hour, row) -> hour + "=" + row)
                .sink("out", Codecs.strings()));
        tester.send("rows", Int32Value.of(0), "midnight");
        tester.advance(Duration.ofSeconds(5));
        List.of(0, 1).forEach(hour -> tester.send("in", "k", hour));
        tester.advance(Duration.ofSeconds(5));

        assertThat(Defined.output(tester)).containsExactly("1=null");
        assertThat(tester.rejects()).anyMatch(reject -> reject.reason().contains("a key of defaults"));
    }
}
