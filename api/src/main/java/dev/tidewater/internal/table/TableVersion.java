package dev.tidewater.internal.table;

import dev.tidewater.api.TableView;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All of a job's shared tables at one time. It keeps the values of the views that have been read, until [#release].
public final class TableVersion {
    private static final class Held {
        final TableView<?> view;
        final ViewValue<?> value;
        boolean wasRead;

        Held(TableView<?> view, ViewValue<?> value) {
            this.view = view;
            this.value = value;
        }
    }

    private final Map<String, Rows> tables;

    /// Threads that race for it may lose an entry, which is then made again.
    private volatile List<Held> held = List.of();

    /// Takes each table's rows by its topic. A table that is left out is empty.
    public TableVersion(Map<String, Rows> tables) {
        this.tables = tables;
    }

    public Map<String, Rows> tables() {
        return tables;
    }

    /// A view's value. That runs job code, unless the process has the value already.
    @SuppressWarnings("unchecked")
    public <T> T get(TableView<T> view) {
        Held found = find(view);
        found = found != null ? found : hold(view);
        found.wasRead = true;
        return (T) found.value.get();
    }

    private @Nullable Held find(TableView<?> view) {
        List<Held> all = held;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).view.equals(view)) {
                return all.get(i);
            }
        }
        return null;
    }

    private Held hold(TableView<?> view) {
        if (!(view instanceof ComputedView<?> computed)) {
            throw new IllegalArgumentException("a view has to come from flow.sharedTable or from derive");
        }
        Held fresh = new Held(
                view, computed.valueFor(tables.getOrDefault(computed.table().topic(), Rows.NONE)));
        List<Held> before = held;
        held = Stream.concat(before.stream(), Stream.of(fresh)).toList();
        return fresh;
    }

    /// Has a view's value computed in the background, unless it is held already.
    public void prepare(TableView<?> view, Consumer<Runnable> background) {
        if (find(view) == null) {
            var _ = hold(view);
            background.accept(() -> computeAhead(view));
        }
    }

    private void computeAhead(TableView<?> view) {
        Held wanted = find(view);
        try {
            var _ = wanted == null ? null : wanted.value.get();
        } catch (Throwable _) {
            // The first input that reads the view fails in the same way, and is judged for it.
        }
    }

    /// The views that have been read since the last call.
    public List<TableView<?>> takeRead() {
        List<Held> read = held.stream().filter(each -> each.wasRead).toList();
        read.forEach(each -> each.wasRead = false);
        return read.stream().<TableView<?>>map(each -> each.view).toList();
    }

    /// The rows that cannot be read and the functions that have failed, among the values that it holds.
    public Stream<String> flaws() {
        return held.stream().flatMap(each -> each.value.flaws()).distinct();
    }

    public void release() {
        held = List.of();
    }
}
