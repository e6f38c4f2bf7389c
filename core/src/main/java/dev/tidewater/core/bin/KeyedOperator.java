package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.graph.Counters;
import dev.tidewater.api.graph.ExpiringStates;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import dev.tidewater.api.graph.OwnTimers;
import dev.tidewater.api.guard.Failure;
import dev.tidewater.api.guard.Guard;
import dev.tidewater.core.log.Slice;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Runs one keyed function, and is the context that it sees.
///
/// Each access calls its codec itself. Small enough to be inlined into the function, it then has a known codec to call.
final class KeyedOperator implements Consumer<Object>, Context<Object, Object> {
    private static final Duration SHOWING_TIME = Duration.ofSeconds(1);

    private final Node.Keyed node;
    private final int operatorNumber;
    private final int profiled;
    private final int stage;
    private final Step step;
    private final StepCells cells;
    private final Consumer<Object> downstream;
    private final boolean mayBorrow;
    private final State[] states;
    /// The same, and a null. A search that ends at that is far shorter in machine code than one which counts.
    private final @Nullable State[] declared;

    private final int[] stateNumbers;
    private final ByteWriter timer = new ByteWriter();

    KeyedOperator(Graph graph, Node.Keyed node, Step step, boolean mayBorrow, Consumer<Object> downstream) {
        this.mayBorrow = mayBorrow;
        this.node = node;
        this.operatorNumber = graph.numberOf(node);
        this.stage = graph.stageOf(node.id());
        this.step = step;
        this.profiled = step.profiler.numberOf(node.name());
        this.cells = step.cells;
        this.downstream = downstream;
        this.states = node.function().states().toArray(State[]::new);
        this.declared = Arrays.copyOf(states, states.length + 1);
        this.stateNumbers = Arrays.stream(states)
                .mapToInt(state -> CellNames.stateNumber(graph, node, state))
                .toArray();
    }

    private String nameOf(State state) {
        return node.name() + "/" + state.name();
    }

    /// Adds this function's states to those of the stage, refusing one whose number is taken.
    void claimNumbers(Map<Integer, String> taken) {
        for (int i = 0; i < states.length; i++) {
            String other = taken.put(stateNumbers[i], nameOf(states[i]));
            if (other != null) {
                throw new IllegalArgumentException(
                        "state " + nameOf(states[i]) + " has the same hash as " + other + "; rename it");
            }
        }
    }

    @Override
    public void accept(Object value) {
        int outer = step.profiler.turnTo(profiled);
        node.function().onEvent(value, this);
        step.profiler.turnTo(outer);
    }

    void onTimer(long tag) {
        int outer = step.profiler.turnTo(profiled);
        node.function().onTimer(tag, this);
        step.profiler.turnTo(outer);
    }

    boolean isOwnTimer(long tag) {
        return node.function() instanceof OwnTimers own && own.isOwnTimer(tag);
    }

    /// Adds the key's value states to `into`, as text.
    void describe(Map<String, String> into) {
        if (node.function() instanceof ExpiringStates expiring) {
            describe(expiring.declared(), expiring.viewOf(this), into);
        } else {
            describe(List.of(states), this, into);
        }
    }

    private void describe(List<State> shown, Context<Object, Object> view, Map<String, String> into) {
        for (State state : shown) {
            Object value = state instanceof ValueState<?> single ? view.get(single) : null;
            if (value != null) {
                into.put(
                        nameOf(state),
                        value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : textOf(value));
            }
        }
    }

    /// A `toString` that does not end is no input, so nothing would keep it from restarting the worker each time.
    private static String textOf(Object value) {
        StringBuilder text = new StringBuilder();
        Throwable thrown = Guard.runToShow(SHOWING_TIME, () -> text.append(value));
        if (thrown != null) {
            throw new IllegalStateException(
                    "a value's toString failed: " + new Failure(Failure.Kind.CERTAIN, thrown).reason());
        }
        return text.toString();
    }

    @Override
    public Object key() {
        return step.key;
    }

    @Override
    public long timeMs() {
        return step.timeMs;
    }

    @Override
    public void emit(Object value) {
        downstream.accept(requireNonNull(value, "a value is null"));
    }

    @Override
    public void setTimer(long timeMs, long tag) {
        step.checkTimer(timeMs);
        timer.truncate(0);
        Entries.writeTimer(timer, stage, step.keyBytes, operatorNumber, tag);
        step.effects.addTimer(timeMs, timer.toArray());
    }

    @Override
    public <T> @Nullable T get(ValueState<T> state) {
        cells.name(numberOf(state));
        Slice stored = step.read();
        return stored == null ? null : valueOf(stored, state.codec());
    }

    @Override
    public <T> void put(ValueState<T> state, T value) {
        int number = numberOf(state);
        int at = cells.written.length();
        state.codec().encode(value, cells.written);
        cells.write(number, at, at, false);
    }

    @Override
    public void remove(ValueState<?> state) {
        int at = cells.written.length();
        cells.write(numberOf(state), at, at, true);
    }

    @Override
    public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
        state.keyCodec().encode(entry, cells.name(numberOf(state)));
        Slice stored = step.read();
        return stored == null ? null : valueOf(stored, state.codec());
    }

    @Override
    public <M> void expect(MapState<M, ?> state, M entry) {
        state.keyCodec().encode(entry, cells.name(numberOf(state)));
        step.expect();
    }

    @Override
    public <M, T> void put(MapState<M, T> state, M entry, T value) {
        int number = numberOf(state);
        int entryAt = cells.written.length();
        state.keyCodec().encode(entry, cells.written);
        int valueAt = cells.written.length();
        state.codec().encode(value, cells.written);
        cells.write(number, entryAt, valueAt, false);
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M entry) {
        int number = numberOf(state);
        int entryAt = cells.written.length();
        state.keyCodec().encode(entry, cells.written);
        cells.write(number, entryAt, cells.written.length(), true);
    }

    @Override
    public <T> T get(TableView<T> view) {
        return step.tables().get(view);
    }

    @Override
    public void count(String name, long amount) {
        Counters.check(name, amount);
        step.effects.counts.add(name, amount);
    }

    private <T> T valueOf(Slice stored, Codec<T> codec) {
        return mayBorrow
                ? codec.borrow(stored.array(), stored.offset(), stored.length())
                : codec.decode(stored.array(), stored.offset(), stored.length());
    }

    /// A function nearly always passes the very object that it declared.
    @SuppressWarnings("ReferenceEquality")
    int numberOf(State state) {
        int i = 0;
        while (declared[i] != state && declared[i] != null) {
            i++;
        }
        return i < stateNumbers.length ? stateNumbers[i] : numberByName(state);
    }

    private int numberByName(State state) {
        String name = state.name();
        for (int i = 0; i < states.length; i++) {
            if (states[i].name().equals(name)) {
                return stateNumbers[i];
            }
        }
        throw new IllegalArgumentException("state " + nameOf(state) + " is not among the function's states()");
    }
}
