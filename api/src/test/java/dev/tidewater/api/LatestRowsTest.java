package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.graph.ChangePlace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// It stands in for one key's context, since no job of this release makes a change without a place.
class LatestRowsTest implements Context<String, String> {
    private final LatestRows<String, String, String, String> join = new LatestRows<>(
            new LookingUp<>(new ValueState<>("row", Codecs.strings()), (_, row) -> String.valueOf(row), false),
            _ -> false);
    private final Map<Object, Object> cells = new HashMap<>();
    private final NavigableMap<Long, Long> timers = new TreeMap<>();
    private final List<String> found = new ArrayList<>();
    private long timeMs;

    @Test
    void aChangeThatAnEarlierReleaseHasCopiedReplacesNoLaterOne() {
        change(10, "first", null);
        look();
        change(20, "latest", new ChangePlace(0, 0, 2, 1_000));
        change(30, "replaced", null);
        look();

        assertThat(found).containsExactly("first", "latest");
    }

    @Test
    void aKeyHasOneTimerHoweverOftenItChangesAndThenKeepsOnlyItsRow() {
        for (int offset = 1; offset <= 100; offset++) {
            change(offset, "row " + offset, new ChangePlace(0, 0, offset, offset + 1_000));
        }
        assertThat(timers).hasSize(1);

        change(1_100, "replaced", new ChangePlace(0, 0, 0, 0));
        passTo(1_101);
        assertThat(cells.values()).containsExactly("row 100");
        assertThat(timers).isEmpty();
    }

    private void change(long atMs, String row, @Nullable ChangePlace place) {
        passTo(atMs);
        join.onEvent(new Either.Left<>(new TableChange<>(row, false, place)), this);
    }

    private void look() {
        join.onEvent(new Either.Right<>("value"), this);
    }

    private void passTo(long untilMs) {
        while (!timers.isEmpty() && timers.firstKey() <= untilMs) {
            Map.Entry<Long, Long> timer = timers.pollFirstEntry();
            timeMs = timer.getKey();
            join.onTimer(timer.getValue(), this);
        }
        timeMs = untilMs;
    }

    @Override
    public String key() {
        return "key";
    }

    @Override
    public long timeMs() {
        return timeMs;
    }

    @Override
    public void emit(String value) {
        found.add(value);
    }

    @Override
    public void setTimer(long atMs, long tag) {
        timers.put(atMs, tag);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <T> @Nullable T get(ValueState<T> state) {
        return (T) cells.get(state.name());
    }

    @Override
    @SuppressWarnings("unchecked")
    public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
        return (T) cells.get(List.of(state.name(), entry));
    }

    @Override
    public <T> T get(TableView<T> view) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> void put(ValueState<T> state, T value) {
        cells.put(state.name(), value);
    }

    @Override
    public <M, T> void put(MapState<M, T> state, M entry, T value) {
        cells.put(List.of(state.name(), entry), value);
    }

    @Override
    public void remove(ValueState<?> state) {
        cells.remove(state.name());
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M entry) {
        cells.remove(List.of(state.name(), entry));
    }

    @Override
    public void count(String name, long amount) {
        throw new UnsupportedOperationException();
    }
}
