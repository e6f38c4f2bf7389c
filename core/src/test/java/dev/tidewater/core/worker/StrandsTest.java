package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.MapCells;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.holding.Holding;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One bin of 1,024 strands, in which each of these tests' keys has a strand of its own.
class StrandsTest {
    private static final String COLD = "cold-key";

    private record Produced(String key, int series, long ordinal, int digest) {}

    /// A lane that takes events such as `a:alert`, which is a key and its value.
    private static final class Lane {
        final LaneRig rig = new LaneRig(
                new Counting(), new JobSpec(1, 1, 1, 1, "secret", Map.of()).withStrands(1024), 1 << 30, Rewinds.NONE);
        final List<Produced> produced = new ArrayList<>();
        final Set<String> coldKeys = new HashSet<>();
        final Holding holding;
        long timeMs;

        Lane(String... cold) {
            coldKeys.addAll(List.of(cold));
            MapCells cells = new MapCells() {
                @Override
                public Lookup get(Slice cell, ByteWriter into) {
                    return coldKeys.stream().anyMatch(text(cell)::contains) ? Lookup.COLD : super.get(cell, into);
                }
            };
            holding = rig.hold(
                    0,
                    cells,
                    output -> produced.add(
                            new Produced(text(output.key), output.series(), output.ordinal, output.digest)));
        }

        Lane take(String... events) {
            for (String event : events) {
                String[] parts = (event + ":").split(":", -1);
                rig.nowMs = ++timeMs;
                rig.append(timeMs, parts[0].getBytes(ISO_8859_1), parts[1].getBytes(ISO_8859_1));
                work();
            }
            return this;
        }

        Lane warm() {
            coldKeys.clear();
            work();
            return this;
        }

        void work() {
            IntStream.range(0, 5).forEach(_ -> rig.cursor.advance(Long.MAX_VALUE, 512));
        }

        List<String> keys() {
            return produced.stream().map(Produced::key).toList();
        }
    }

    @Test
    void onlyTheColdKeyWaitsAndNoCheckpointFallsInBetween() {
        Lane lane = new Lane(COLD).take("a", COLD, "a", "b", COLD, "a");

        assertThat(lane.keys()).containsExactly("a", "a", "b", "a");
        assertThat(lane.rig.cursor.isSettled()).isFalse();
        assertThat(lane.holding.frontierMs()).isEqualTo(2);
        assertThat(lane.holding.latestMs()).isEqualTo(6);

        assertThat(lane.warm().keys()).containsExactly("a", "a", "b", "a", COLD, COLD);
        assertThat(lane.rig.cursor.isSettled()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a:alert", "a:fail"})
    void anEventWhoseOutputIsNumberedForTheWholeBinWaitsWithItsKey(String event) {
        assertThat(new Lane(COLD).take(COLD, event, "a", "b").keys()).containsExactly("b");
    }

    @Test
    void anEventPassesOtherKeysTimersButNotItsOwn() {
        Lane lane = new Lane(COLD).take("a:timer", COLD, "b", "a", "c");

        assertThat(lane.keys()).containsExactly("a", "b", "c");
    }

    @Test
    void everyRecordGetsTheOrdinalAndDigestThatItHasWithNoColdCell() {
        String[] events = {"a:timer", COLD + ":alert", "b", "a", "c:fail", "b:alert", "other-key", "d", COLD, "b", "d"};
        Lane cold = new Lane(COLD, "other-key").take(events).warm().take("z");
        Lane warm = new Lane().take(events).take("z");

        assertThat(cold.produced).isNotEqualTo(warm.produced).containsExactlyInAnyOrderElementsOf(warm.produced);
    }

    @Test
    void aCheckpointKeepsEachStrandsCount() {
        Lane lane = new Lane().take("a", "b", "a:alert");
        Stage stage = lane.rig.context.layout().stage(0);
        Bin restored = new Bin(new MapCells(), stage, lane.rig.context.agendas(), _ -> {});

        restored.restore(ByteBuffer.wrap(
                requireNonNull(lane.holding.copy()).bin.capture().get()));

        assertThat(IntStream.range(0, stage.series().count())
                        .mapToLong(restored::produced)
                        .filter(count -> count > 0)
                        .boxed())
                .containsExactlyInAnyOrder(2L, 1L, 1L);
        assertThat(lane.produced.subList(1, 4)).allMatch(last -> restored.digest(last.series()) == last.digest());
    }

    private static String text(Slice bytes) {
        return new String(bytes.toArray(), ISO_8859_1);
    }

    /// Counts each key's events. Timers send nothing.
    private static final class Counting implements Job, KeyedFunction<String, String, String> {
        private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        @Override
        public String name() {
            return "counting";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> counted = flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("count", this)
                    .fromEvents();
            counted.sink("out", Codecs.strings());
            counted.filter(text -> text.startsWith("alert"))
                    .keyBy("alerts", _ -> "all", Codecs.strings(), Codecs.strings())
                    .sink("alerts", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(COUNT);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            switch (value) {
                case "fail" -> throw new IllegalArgumentException("it fails");
                case "timer" -> context.setTimer(context.timeMs() + 2, 0);
                default -> {}
            }
            context.emit(value + count);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.put(COUNT, 100L);
        }
    }
}
