package dev.tidewater.core.bin;

import static java.lang.invoke.MethodHandles.lookup;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.Counters;
import org.jspecify.annotations.Nullable;

/// Runs a keyed function. It is a pattern; see [OperatorLink]. A further instance is the context of one call, which
/// the compiler need not allocate.
///
/// Each access calls its codec itself. Small enough to be inlined into the function, it then has a known codec to
/// call.
final class KeyedLink extends OperatorLink.Keyed implements Context<Object, Object> {
    private static final KeyedFunction<Object, Object, Object> FUNCTION = constant(lookup(), 0);
    private static final String NAME = constant(lookup(), 1);
    private static final DeclaredStates STATES = constant(lookup(), 2);
    private static final int STAGE = constant(lookup(), 3);
    private static final int OPERATOR = constant(lookup(), 4);
    private static final boolean MAY_BORROW = constant(lookup(), 5);
    private static final OperatorLink NEXT = constant(lookup(), 6);

    private static final @Nullable State STATE_0 = STATES.at(0);
    private static final @Nullable State STATE_1 = STATES.at(1);
    private static final @Nullable State STATE_2 = STATES.at(2);
    private static final @Nullable State STATE_3 = STATES.at(3);
    private static final int NUMBER_0 = STATES.numberAt(0);
    private static final int NUMBER_1 = STATES.numberAt(1);
    private static final int NUMBER_2 = STATES.numberAt(2);
    private static final int NUMBER_3 = STATES.numberAt(3);

    private final Frame frame;
    private final Object key;

    @SuppressWarnings("NullAway") // The link itself is nobody's context.
    KeyedLink() {
        this(null, null);
    }

    private KeyedLink(Frame frame, Object key) {
        this.frame = frame;
        this.key = key;
    }

    @Override
    Context<Object, Object> contextOf(Frame given, Object givenKey) {
        return new KeyedLink(given, givenKey);
    }

    @Override
    void accept(Frame given, Object givenKey, Object value) {
        String outer = given.profiler.turnTo(NAME);
        FUNCTION.onEvent(value, new KeyedLink(given, givenKey));
        given.profiler.turnTo(outer);
    }

    @Override
    void onTimer(Frame given, Object givenKey, long tag) {
        String outer = given.profiler.turnTo(NAME);
        FUNCTION.onTimer(tag, new KeyedLink(given, givenKey));
        given.profiler.turnTo(outer);
    }

    @Override
    public Object key() {
        return key;
    }

    @Override
    public void emit(Object value) {
        NEXT.accept(frame, key, requireNonNull(value, "a value is null"));
    }

    @Override
    public void setTimer(long timeMs, long tag) {
        frame.setTimer(timeMs, STAGE, OPERATOR, tag);
    }

    @Override
    public long timeMs() {
        return frame.timeMs;
    }

    @Override
    public <T> @Nullable T get(ValueState<T> state) {
        frame.cells.name(numberOf(state));
        Slice stored = frame.read();
        return stored == null ? null : valueOf(stored, state.codec());
    }

    @Override
    public <T> void put(ValueState<T> state, T value) {
        int number = numberOf(state);
        int at = frame.cells.written.length();
        state.codec().encode(value, frame.cells.written);
        frame.cells.write(number, at, at, false);
    }

    @Override
    public void remove(ValueState<?> state) {
        int at = frame.cells.written.length();
        frame.cells.write(numberOf(state), at, at, true);
    }

    @Override
    public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
        state.keyCodec().encode(entry, frame.cells.name(numberOf(state)));
        Slice stored = frame.read();
        return stored == null ? null : valueOf(stored, state.codec());
    }

    @Override
    public <M> void expect(MapState<M, ?> state, M entry) {
        state.keyCodec().encode(entry, frame.cells.name(numberOf(state)));
        frame.expect();
    }

    @Override
    public <M, T> void put(MapState<M, T> state, M entry, T value) {
        int number = numberOf(state);
        int entryAt = frame.cells.written.length();
        state.keyCodec().encode(entry, frame.cells.written);
        int valueAt = frame.cells.written.length();
        state.codec().encode(value, frame.cells.written);
        frame.cells.write(number, entryAt, valueAt, false);
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M entry) {
        int number = numberOf(state);
        int entryAt = frame.cells.written.length();
        state.keyCodec().encode(entry, frame.cells.written);
        frame.cells.write(number, entryAt, frame.cells.written.length(), true);
    }

    @Override
    public <T> T get(TableView<T> view) {
        return frame.tables().get(view);
    }

    @Override
    public void count(String name, long amount) {
        Counters.check(name, amount);
        frame.effects.count(name, amount);
    }

    private static <T> T valueOf(Slice stored, Codec<T> codec) {
        return MAY_BORROW
                ? codec.borrow(stored.array(), stored.offset(), stored.length())
                : codec.decode(stored.array(), stored.offset(), stored.length());
    }

    /// A function nearly always passes the very object that it declared, and the compiler then decides this.
    @SuppressWarnings("ReferenceEquality")
    private static int numberOf(State state) {
        requireNonNull(state);
        if (state == STATE_0) {
            return NUMBER_0;
        }
        if (state == STATE_1) {
            return NUMBER_1;
        }
        if (state == STATE_2) {
            return NUMBER_2;
        }
        return state == STATE_3 ? NUMBER_3 : STATES.numberOf(state);
    }
}
