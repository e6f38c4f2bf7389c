package dev.tidewater.core.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Received;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Graph;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectSorterTest {
    private static final long LOSS_MS = 100;

    private static final Layout LAYOUT = new Layout(
            Flow.graphOf(new Shop(), Map.of()),
            new JobSpec(2, 4, 1, 1, "secret", Map.of("feed", List.of(0L), "rows", List.of(0L))));

    private static final class Shop implements Job {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            var rows = flow.keyedTable("rows", text, text, TableTime.loadedFirst());
            flow.join("join", flow.source("in", text, text).byKey(text), rows, String::concat)
                    .sink("joined", text);
            flow.bridge("feed", text, text, BridgeTime.arrival()).sink("fed", text);
            flow.source("headed", text, text).records().map(Received::value).sink("plain", text);
        }
    }

    private record Reject(long offset, long timestampMs, Slice key, Slice value) implements LogRecord {
        @Override
        public Slice header(byte[] name) {
            return null;
        }

        @Override
        public Headers headers() {
            return Headers.NONE;
        }
    }

    private static Slice sized(int length) {
        return length < 0 ? new Slice() : Slice.of(new byte[length]);
    }

    private static OutputPosition in(String topic, int incarnation) {
        int stage = LAYOUT.stages().stream()
                .filter(each -> each.topic().equals(topic))
                .findFirst()
                .orElseThrow()
                .index();
        return new OutputPosition(stage, 0, 1, 0, LOSS_MS + 1, 0, incarnation);
    }

    @ParameterizedTest
    @CsvSource({
        "in,                 2, 101,  1,  0, ,",
        "shop.bridge.feed,   3, 101,  1,  1, ,",
        "in,                 0, 101,  1,  1, , before the job was restored",
        "in,                 2, 100,  1,  1, , before a loss",
        "shop.exchange.join, 2, 101,  1,  1, , later stage",
        "shop.bridge.rows,   2, 101,  1,  1, , changes to a table",
        "in,                 2, 101,  0,  1, , no key or no value",
        "in,                 2, 101,  1, -1, , no key or no value",
        "in,                 2, 101,  1, " + (Graph.MAX_RECORD_BYTES - 1) + ", , too large",
        "headed,             2, 101,  1,  1, , headers",
        "in,                 2, 101,  1,  1, 'the record is the copy of a misplaced event, made for another job or', copies"
    })
    void onlyWholeEventsThatStandAreSentAgain(
            String topic, int incarnation, long stampMs, int key, int value, String reason, String obstacle) {
        String found = new RejectSorter(LAYOUT, 2, LOSS_MS, 0)
                .obstacleTo(new Reject(0, stampMs, sized(key), sized(value)), in(topic, incarnation), "" + reason);

        assertThat(String.valueOf(found)).contains(String.valueOf(obstacle));
    }

    @Test
    void aRejectThatTheReplayAfterALossHasMadeAgainIsLeft() {
        OutputPosition remade = new OutputPosition(in("in", 2).stage(), 0, 1, 0, LOSS_MS, 0, 2);

        assertThat(new RejectSorter(LAYOUT, 2, LOSS_MS, 0)
                        .obstacleTo(new Reject(0, 900, sized(1), sized(1)), remade, ""))
                .isEqualTo(RejectSorter.BEFORE_LOSS);
    }

    /// Of two lanes, Java's partitioner gives the key `a` the first and `d` the second.
    @ParameterizedTest
    @CsvSource({
        "shop.bridge.feed, d, 1, a resize has added",
        "shop.bridge.feed, a, 1,",
        "shop.bridge.feed, d, 2,",
        "shop.bridge.feed, d, 0,",
        "shop.bridge.feed, d,  ,",
        "in,               d, 1,"
    })
    void noneIsSentToALaneThatALossCouldTakeAway(String topic, String key, Integer formerLanes, String obstacle) {
        String found = new RejectSorter(LAYOUT, 1, 0, formerLanes)
                .obstacleTo(new Reject(0, 1, Slice.of(key.getBytes(UTF_8)), sized(1)), in(topic, 0), "");

        assertThat(String.valueOf(found)).contains(String.valueOf(obstacle));
    }

    @Test
    void aBridgesRejectGoesToItsCopiesAndNotToItsTopic() {
        RejectSorter sorter = new RejectSorter(LAYOUT, 1, 0, 0);
        OutputPosition position = in("shop.bridge.feed", 0);

        assertThat(sorter.inputOf(position)).isEqualTo("feed");
        assertThat(sorter.laneOf(new Reject(0, 1, sized(1), sized(1)), position).topic())
                .isEqualTo("shop.bridge.feed");
    }
}
