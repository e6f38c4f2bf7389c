package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.testkit.Store.Cell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Brings cells of an [EarlierState] into a run. A call that needs one is stopped, and made again once it is there, so
/// that neither the wait nor a failure to read is blamed on the job's code.
final class Inheritance {
    private final Set<Cell> settled = new HashSet<>();
    private final Set<Cell> wanted = new LinkedHashSet<>();
    private final List<Predicate<byte[]>> erased = new ArrayList<>();
    private @Nullable EarlierState earlier;
    private boolean isStopped;

    void startFrom(EarlierState state) {
        earlier = state;
    }

    void onRead(Cell cell) {
        if (earlier != null
                && !settled.contains(cell)
                && erased.stream().noneMatch(keys -> keys.test(cell.keyBytes()))) {
            wanted.add(cell);
            isStopped = true;
            throw new ColdCells.Stop();
        }
    }

    void onErased(Predicate<byte[]> keys) {
        if (earlier != null) {
            erased.add(keys);
        }
    }

    void onWritten(Cell cell) {
        if (earlier != null) {
            settled.add(cell);
        }
    }

    /// Makes a call. What it throws does not count if it was stopped.
    void call(Runnable call) {
        isStopped = false;
        try {
            call.run();
        } catch (Exception | Error e) {
            if (!isStopped) {
                throw e;
            }
        }
    }

    /// Whether the last call needed a cell that has yet to be fetched.
    boolean takeStop() {
        boolean wasStopped = isStopped;
        isStopped = false;
        return wasStopped;
    }

    /// Reads all cells that calls have been stopped at.
    void fetchInto(Map<Cell, Bytes> cells) {
        List<Cell> names = List.copyOf(wanted);
        List<Optional<byte[]>> values = requireNonNull(earlier).read(names);
        for (int i = 0; i < names.size(); i++) {
            Cell cell = names.get(i);
            values.get(i).ifPresent(value -> cells.put(cell, new Bytes(value)));
        }
        settled.addAll(names);
        wanted.clear();
    }
}
