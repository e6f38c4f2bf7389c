package dev.tidewater.internal.table;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.TableView;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/// A view as the engine sees it: a function of one table's rows, whose results the threads of a process share.
public abstract sealed class ComputedView<T> implements TableView<T> permits DeclaredTable, DerivedView {
    /// A result lasts only while some [TableVersion] holds it.
    private final Map<Rows, WeakReference<ViewValue<T>>> values = new WeakHashMap<>();

    abstract DeclaredTable<?, ?> table();

    /// It runs no job code yet.
    abstract ViewValue<T> newValue(Rows rows);

    final synchronized ViewValue<T> valueFor(Rows rows) {
        WeakReference<ViewValue<T>> known = values.get(rows);
        ViewValue<T> value = known == null ? null : known.get();
        if (value == null) {
            value = newValue(rows);
            values.put(rows, new WeakReference<>(value));
        }
        return value;
    }

    @Override
    public final <R> TableView<R> derive(Function<T, R> function) {
        table().demandOpen();
        return new DerivedView<>(this, requireNonNull(function, "function"));
    }
}
