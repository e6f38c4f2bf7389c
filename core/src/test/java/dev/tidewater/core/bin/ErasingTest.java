package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.core.model.KeyDigests;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasingTest {
    private static final String GONE = "gone-key";
    private static final long ERASED_MS = 3_000;

    /// Keeps each value in a map, until a timer sends it.
    private static final class Delaying implements KeyedFunction<String, String, String> {
        private static final MapState<Long, String> KEPT = new MapState<>("kept", Codecs.longs(), Codecs.strings());

        @Override
        public List<State> states() {
            return List.of(KEPT);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.put(KEPT, context.timeMs(), value);
            context.setTimer(context.timeMs() + 2_500, context.timeMs());
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit(String.valueOf(context.get(KEPT, tag)));
        }
    }

    private static void define(KeyedStream<String, String> input) {
        input.process("delaying", new Delaying()).sink("delayed", Codecs.strings());
        input.window(
                        "last",
                        Windows.tumbling(Duration.ofSeconds(10)),
                        Aggregate.reduce(Codecs.strings(), (_, later) -> later))
                .map(window -> window.value())
                .sink("windows", Codecs.strings());
    }

    /// With the small budgets, timers lie in pages and windows in cells.
    @ParameterizedTest
    @ValueSource(ints = {1 << 24, 1 << 16, 1 << 12})
    void anErasedKeyLeavesNoByteAndChangesNothingForOthers(int agendaBytes) {
        OneBin erasing = new OneBin(0, agendaBytes, ErasingTest::define);
        OneBin without = new OneBin(0, agendaBytes, ErasingTest::define);
        Random random = new Random(agendaBytes);
        erasing.cells.isCold = () -> random.nextInt(4) == 0;
        erasing.bin.erasing.begin(2, KeyDigests.of(List.of(GONE.getBytes(UTF_8)))::contains);
        for (long timeMs = 1; timeMs < ERASED_MS; timeMs++) {
            Event other = Event.of(timeMs, "k" + timeMs % 50, "v" + timeMs);
            erasing.applyInTurn(other);
            without.applyInTurn(other);
            if (timeMs % 7 == 0) {
                erasing.applyInTurn(Event.of(timeMs, GONE, "secret" + timeMs));
            }
        }
        assertThat(bytesOf(erasing)).contains(GONE, "secret");

        while (erasing.bin.erasing.erasedThrough() < 2) {
            erasing.bin.erasing.advance(3);
        }

        assertThat(bytesOf(erasing)).doesNotContain(GONE).doesNotContain("secret");
        erasing.restore(erasing.bin.capture().get(), agendaBytes);
        assertThat(erasing.bin.erasing.erasedThrough()).isEqualTo(2);
        for (OneBin bin : List.of(erasing, without)) {
            bin.outputs.forEach(List::clear);
            bin.applyInTurn(Event.of(ERASED_MS, GONE, "new"));
            bin.workOff(20_000);
        }
        assertThat(erasing.outputs).isEqualTo(without.outputs);
        assertThat(erasing.outputs.stream().flatMap(List::stream).filter(output -> output.contains(GONE)))
                .containsExactlyInAnyOrder("5500 gone-key=new", "10000 gone-key=new");
    }

    private static String bytesOf(OneBin bin) {
        StringBuilder all = new StringBuilder(new String(bin.bin.capture().get(), ISO_8859_1));
        bin.cells.cells.forEach(
                (name, value) -> all.append(new String(MapCells.sliceOf(name).toArray(), ISO_8859_1))
                        .append(new String(value, ISO_8859_1)));
        return all.toString();
    }
}
