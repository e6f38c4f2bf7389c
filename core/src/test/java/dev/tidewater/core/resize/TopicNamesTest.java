package dev.tidewater.core.resize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.TopicNames;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopicNamesTest {
    private record Shop(String sink) implements Job {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            flow.source("in", text, text)
                    .keyBy("by", value -> value, text, text)
                    .sink(sink, text);
        }
    }

    @Test
    void aLayoutGetsNoNumberInWhichATopicOfTheJobEnds() {
        List<String> taken = List.of("shop.exchange.by", "shop.exchange.by.2", "shop_ledger_3", "other.4");
        assertThat(TopicNames.freeIncarnation("shop", 1, taken)).isEqualTo(4);
    }

    @Test
    void aSinkCannotHaveTheNameOfANumberedTopic() {
        assertThat(TopicNames.clashIn(second("out.2"))).isEmpty();
        assertThat(TopicNames.clashIn(second("shop.exchange.by.2"))).contains("shop.exchange.by.2");
        assertThat(TopicNames.clashIn(second("shop.ledger_2"))).contains("shop.ledger_2");
    }

    private static Layout second(String sink) {
        Restoration start = new Restoration(
                "",
                "",
                1,
                Restoration.FirstState.NONE,
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        return new Layout(
                Flow.graphOf(new Shop(sink), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()).restoredBy(start));
    }
}
