package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.function;
import static dev.tidewater.testkit.Jobs.pipe;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.ValueState;
import dev.tidewater.internal.graph.Graph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/// The rules of order. There are two lanes: keys that start with `a` or `c` belong in lane 1, and `b` in lane 0.
class ReferenceTest {
    private static final Lane ZERO = new Lane(0, 0);
    private static final Lane ONE = new Lane(0, 1);
    private static final ValueState<String> LAST = new ValueState<>("last", TEXT);

    private final List<String> outputs = new ArrayList<>();
    private Reference reference;
    private long offset;

    @Test
    void timeNeverStepsBack() {
        start(in -> in);
        send(ONE, 9, "a", "x");
        send(ONE, 5, "a", "y");
        assertThat(outputs).containsExactly("x@9", "y@9");
    }

    @Test
    void onlyTheFirstCopyAtHomeIsAnEvent() {
        start(in -> in);
        send(ZERO, 1, "a", "x");
        for (long origin : new long[] {0, 70_000, 0, 70_000, 70_001}) {
            reference.accept(
                    ONE, new Input(offset++, 2, bytes("a"), bytes("" + origin), false, new Input.Origin(ZERO, origin)));
        }
        assertThat(outputs).containsExactly("0@2", "70000@2", "70001@2");
    }

    @Test
    void aBridgedCopyThatWasOvertakenInItsBinIsNoEvent() {
        start(in -> in);
        Lane bridge = new Lane(1, 0);
        for (Input.Origin origin : List.of(
                new Input.Origin(bridge, 7, 0), new Input.Origin(bridge, 5, 0), new Input.Origin(bridge, 6, 1))) {
            reference.accept(ONE, new Input(offset++, 2, bytes("a"), bytes("" + origin.offset()), false, origin));
        }
        assertThat(outputs).containsExactly("7@2", "6@2");
    }

    @Test
    void aRejectUndoesStateTimersAndOutput() {
        start(in -> in.process(
                "p",
                function(
                        (value, context) -> {
                            context.emit(context.get(LAST) + "," + value);
                            context.put(LAST, value);
                            context.setTimer(9, value.length());
                            context.setTimer(Long.parseLong(value), 0);
                        },
                        LAST)));
        send(ONE, 1, "a", "1");
        send(ONE, 2, "a", "20");
        send(ONE, 10, "a", "x".repeat(Graph.MAX_RECORD_BYTES));
        assertThat(outputs).containsExactly("reject@1", "null,20@2", "timer2@9", "reject@10");
    }

    @Test
    void timersGoByKeyThenLaterNodeThenTag() {
        start(in -> in.process("first", passingOn(1, -1))
                .process("second", passingOn(7))
                .mapWithKey(String::concat));
        List.of("aa", "c").forEach(key -> send(ONE, 1, key, "set"));
        outputs.clear();
        reference.accept(ONE, Input.tick(offset++, 5));
        assertThat(outputs)
                .containsExactly("ctimer7@5", "ctimer-1@5", "ctimer1@5", "aatimer7@5", "aatimer-1@5", "aatimer1@5");
    }

    @Test
    void aLaterStageWaitsForEveryLaneAndGoesByCause() {
        start(in -> in.process("first", passingOn(1))
                .keyBy("all", _ -> "k", TEXT, TEXT)
                .process("second", passingOn(2)));
        send(ONE, 1, "a", "set");
        send(ONE, 5, "a", "lane1");
        reference.accept(ONE, Input.tick(offset++, 9));
        assertThat(outputs).isEmpty();
        send(ZERO, 5, "b", "lane0");
        assertThat(outputs).containsExactly("set@1", "timer2@5");
        assertThat(reference.times().isDue(new Lane(1, 0), 4)).isTrue();
        assertThat(reference.times().isDue(new Lane(1, 0), 5)).isFalse();
        assertThat(reference.times().isDue(ONE, 9)).isTrue();
        reference.accept(ZERO, Input.tick(offset++, 6));
        assertThat(outputs).containsExactly("set@1", "timer2@5", "timer1@5", "lane0@5", "lane1@5");
    }

    /// Passes each value on, and on `set` sets timers for time 5.
    private static KeyedFunction<String, String, String> passingOn(long... tags) {
        return function((value, context) -> {
            for (int i = 0; value.equals("set") && i < tags.length; i++) {
                context.setTimer(5, tags[i]);
            }
            context.emit(value);
        });
    }

    private void start(Function<KeyedStream<String, String>, KeyedStream<String, ?>> middle) {
        reference = new Reference(
                Flow.graphOf(pipe(middle), Map.of()),
                2,
                (key, lanes) -> key[0] % lanes,
                output -> outputs.add((output.reason() == null ? new String(output.value(), UTF_8) : "reject") + "@"
                        + output.timeMs()));
    }

    private void send(Lane lane, long timestampMs, String key, String value) {
        reference.accept(lane, Input.event(offset++, timestampMs, bytes(key), bytes(value)));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
