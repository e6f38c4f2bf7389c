package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Keeps each key's row of a [KeyedTable], and joins values with it.
///
/// @param needsRow whether a value is dropped if its key has no row
record LookingUp<K, V, T, R>(ValueState<T> row, BiFunction<V, @Nullable T, R> joiner, boolean needsRow)
        implements KeyedFunction<K, Either<TableChange<T>, V>, R> {
    @Override
    public List<State> states() {
        return List.of(row);
    }

    @Override
    public void onEvent(Either<TableChange<T>, V> either, Context<K, R> context) {
        switch (either) {
            case Either.Left<TableChange<T>, V>(TableChange<T> change) -> apply(change, context);
            case Either.Right<TableChange<T>, V>(V value) -> join(value, context.get(row), context);
        }
    }

    void apply(TableChange<T> change, Context<K, R> context) {
        if (change.row() == null) {
            context.remove(row);
        } else {
            context.put(row, change.row());
        }
    }

    void join(V value, @Nullable T found, Context<K, R> context) {
        if (found != null || !needsRow) {
            context.emit(requireNonNull(joiner.apply(value, found), "a join gave null"));
        }
    }
}
