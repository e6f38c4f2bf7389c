package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.guard.Guard;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.JobProcess;
import dev.tidewater.core.bin.OneBin.Event;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ShownStateTest {
    private static final int OUT = 1;
    private static final ValueState<Endless> LAST =
            new ValueState<>("last", Codecs.mapped(Codecs.strings(), Endless::new, Endless::value));

    record Endless(String value) {
        @Override
        public String toString() {
            while (true) {
                Thread.onSpinWait();
            }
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

    @Test
    void aToStringThatLoopsGivesAnErrorAndTheWorkerGoesOn() throws InterruptedException, ExecutionException {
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
