package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.ListState;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.internal.guard.JobProcess;
import java.time.Duration;
import java.util.AbstractCollection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ShownStateTest {
    private static final int OUT = 1;
    private static final ValueState<Endless> LAST =
            new ValueState<>("last", Codecs.mapped(Codecs.strings(), Endless::new, Endless::value));

    private static final class Endless extends AbstractCollection<String> {
        private final String value;

        Endless(String value) {
            this.value = value;
        }

        String value() {
            return value;
        }

        @Override
        public Iterator<String> iterator() {
            while (true) {
                Thread.onSpinWait();
            }
        }

        @Override
        public int size() {
            return 1;
        }
    }

    private record Keeper() implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(LAST);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.put(LAST, new Endless(value));
            context.emit(value);
        }
    }

    private record Gatherer() implements KeyedFunction<String, String, String> {
        static final ListState<Integer> LIST = new ListState<>("list", Codecs.ints());
        static final SortedMapState<String, Long> MAP = new SortedMapState<>("map", Codecs.strings(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(LIST, MAP);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.list(LIST).addAll(Collections.nCopies(101, 7));
            context.map(MAP).put(value, context.timeMs());
        }
    }

    @Test
    void aListAndASortedMapShowTheirBeginnings() {
        OneBin one = new OneBin(
                0,
                1 << 20,
                in -> in.process("all", new Gatherer(), Gatherer.MAP.expiresAfter(Duration.ofMillis(5)))
                        .sink("out", Codecs.strings()));
        Event event = Event.of(1, "k", "a");
        one.applyInTurn(event);

        assertThat(one.runner.describe(one.bin, event.key(), 1))
                .containsEntry("all/list", "{\"first\":[7" + ",7".repeat(99) + "],\"hasMore\":true}")
                .containsEntry("all/map", "{\"first\":[{\"key\":\"a\",\"value\":1}],\"hasMore\":false}");
        assertThat(one.runner.describe(one.bin, event.key(), 6)).containsOnlyKeys("all/list");
    }

    @Test
    void aCollectionThatLoopsGivesAnErrorAndTheWorkerGoesOn() throws InterruptedException, ExecutionException {
        FutureTask<Boolean> writer = new FutureTask<>(ShownStateTest::showBetweenTwoEvents, true);
        Thread.ofPlatform().start(writer);
        writer.get();
    }

    private static void showBetweenTwoEvents() {
        List<Hang> hangs = new CopyOnWriteArrayList<>();
        new JobProcess().join();
        Guard.ofThisThread().onHang(hang -> !hangs.add(hang));
        OneBin one =
                new OneBin(0, 1 << 20, in -> in.process("keep", new Keeper()).sink("out", Codecs.strings()));
        Event first = Event.of(1, "k", "a");
        one.applyInTurn(first);

        assertThat(String.valueOf(one.runner.describe(one.bin, first.key(), 1))).contains("was stopped");

        assertThat(hangs).isEmpty();
        assertThat(one.apply(Event.of(2, "k", "b"))).isTrue();
        assertThat(one.outputs.get(OUT)).containsExactly("1 k=a", "2 k=b");
    }
}
