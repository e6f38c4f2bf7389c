package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Rules;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinksTest {
    private static final int STATES = 9;

    /// Counts each value in the state with that number, which it names by an equal object if the value says so.
    private static final class ManyStates implements KeyedFunction<String, String, String> {
        private final List<ValueState<Long>> declared =
                IntStream.range(0, STATES).mapToObj(ManyStates::state).toList();

        private static ValueState<Long> state(int number) {
            return new ValueState<>("state-" + number, Codecs.longs());
        }

        @Override
        public List<State> states() {
            return List.copyOf(declared);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            int number = value.charAt(0) - '0';
            ValueState<Long> state = value.endsWith("anew") ? state(number) : declared.get(number);
            long count = requireNonNullElse(context.get(state), 0L) + 1;
            context.put(state, count);
            context.emit(number + ":" + count);
        }
    }

    @Test
    void eachOfManyStatesHasItsOwnCellsHoweverItIsNamed() {
        OneBin one = new OneBin(
                0, 1 << 20, in -> in.process("many", new ManyStates()).sink("out", Codecs.strings()));
        List<String> expected = new ArrayList<>();
        for (int round = 1; round <= 3; round++) {
            for (int state = 0; state < STATES; state++) {
                one.applyInTurn(OneBin.Event.of(1, "k", state + (round == 2 ? " anew" : "")));
                expected.add("1 k=" + state + ":" + round);
            }
        }

        assertThat(one.outputs.get(1)).isEqualTo(expected);
    }

    @Test
    void manyReadersGetAValueInTheOrderOfTheirDeclaration() {
        List<Integer> seen = new ArrayList<>();
        OneBin one = new OneBin(0, 1 << 20, in -> {
            KeyedStream<String, String> shared = in.unguarded();
            IntStream.range(0, 11)
                    .forEach(reader -> shared.filter(_ -> seen.add(reader)).sink("out-" + reader, Codecs.strings()));
        });

        one.applyInTurn(OneBin.Event.of(1, "k", "v"));

        assertThat(seen).isEqualTo(IntStream.range(0, 11).boxed().toList());
    }

    @Test
    void lanesShareTheLinksOfAVersionUnderTheSameRules() {
        Layout layout = OneBin.layoutOf(in -> in.sink("out", Codecs.strings()));
        Layout same = new Layout(layout.graph(), layout.spec());
        Layout earlier = new Layout(layout.graph(), layout.spec(), Rules.FIFTH);
        Links links = Links.of(layout, layout.stage(0));

        assertThat(Links.of(same, same.stage(0))).isSameAs(links);
        assertThat(Links.of(earlier, earlier.stage(0))).isNotSameAs(links);
    }

    @Test
    void aFunctionIsFreedWithTheLastLaneThatRunsIt() {
        WeakReference<Object> function = runAndForget();

        for (int i = 0; i < 10 && !function.refersTo(null); i++) {
            System.gc();
        }

        assertThat(function.refersTo(null)).isTrue();
    }

    private static WeakReference<Object> runAndForget() {
        ManyStates function = new ManyStates();
        new OneBin(0, 1 << 20, in -> in.process("many", function).sink("out", Codecs.strings()))
                .applyInTurn(OneBin.Event.of(1, "k", "0"));
        return new WeakReference<>(function);
    }
}
