package dev.tidewater.testkit;

import dev.tidewater.testkit.Store.Cell;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Treats job code as a worker does whose state is not in memory: a read stops the call, which is made again from its
/// start once the cell is there. It does nothing until it is turned on.
final class ColdCells {
    /// Each stop repeats the reads before it. So past this many cells, only every power of two stops the call.
    private static final int ALWAYS_COLD = 32;

    static final class Stop extends Error {
        Stop() {
            super("the call is stopped until its state is in memory", null, false, false);
        }
    }

    private final Set<Cell> warm = new HashSet<>();
    private boolean isOn;
    private @Nullable Cell stoppedAt;
    private @Nullable Cell swallowed;

    void turnOn() {
        isOn = true;
    }

    void onRead(Cell cell) {
        if (isOn && warm.add(cell) && (warm.size() <= ALWAYS_COLD || Integer.bitCount(warm.size()) == 1)) {
            stoppedAt = cell;
            throw new Stop();
        }
    }

    /// Makes a call until no cell stops it. What a stopped call throws does not count, as on a worker.
    <T> T untilWarm(Supplier<T> call) {
        warm.clear();
        while (true) {
            stoppedAt = null;
            try {
                T result = call.get();
                if (stoppedAt == null) {
                    return result;
                }
                swallowed = stoppedAt;
            } catch (Exception | Error e) {
                if (stoppedAt == null) {
                    throw e;
                }
            }
        }
    }

    /// Fails if job code has ever caught a stop and carried on.
    void checkNoneSwallowed() {
        if (swallowed != null) {
            throw new AssertionError(("The job caught what Context threw while it read the state '%s', and carried on."
                            + " That is how a worker stops a call whose state is not in memory, so let it pass:"
                            + " catch Exception, not Throwable or Error.")
                    .formatted(swallowed.state()));
        }
    }
}
