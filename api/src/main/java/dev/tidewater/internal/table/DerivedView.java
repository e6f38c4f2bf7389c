package dev.tidewater.internal.table;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;

/// A job's function of another view.
final class DerivedView<S, T> extends ComputedView<T> {
    private final ComputedView<S> source;
    private final Function<S, T> function;

    DerivedView(ComputedView<S> source, Function<S, T> function) {
        this.source = source;
        this.function = function;
    }

    @Override
    DeclaredTable<?, ?> table() {
        return source.table();
    }

    @Override
    ViewValue<T> newValue(Rows rows) {
        ViewValue<S> argument = source.valueFor(rows);
        return new ViewValue<>(
                table(), argument, () -> requireNonNull(function.apply(argument.get()), "derive gave null"));
    }
}
