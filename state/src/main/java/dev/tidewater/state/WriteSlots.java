package dev.tidewater.state;

import dev.tidewater.core.model.Clock;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/// Bounds a process's writes to the store. Thread-safe.
///
/// For a while after one has failed they go one at a time. A store that is too slow for all at once lets each time out,
/// and would otherwise be kept busy with repeats that never finish.
final class WriteSlots {
    static final long CAUTION_MS = 30_000;

    interface Write {
        void run() throws IOException;
    }

    private final int slots;
    private final Semaphore free;
    private final Clock clock;
    private volatile long cautiousUntilMs = Long.MIN_VALUE;

    WriteSlots(int slots, Clock clock) {
        this.slots = slots;
        this.free = new Semaphore(slots, true);
        this.clock = clock;
    }

    void run(Write write) throws IOException {
        int taken = clock.nowMs() < cautiousUntilMs ? slots : 1;
        free.acquireUninterruptibly(taken);
        try {
            write.run();
        } catch (IOException e) {
            cautiousUntilMs = clock.nowMs() + CAUTION_MS;
            throw e;
        } finally {
            free.release(taken);
        }
    }

    /// How many more writes could begin now.
    int available() {
        return free.availablePermits();
    }
}
