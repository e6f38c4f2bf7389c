package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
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
}
