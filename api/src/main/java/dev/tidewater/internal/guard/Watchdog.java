package dev.tidewater.internal.guard;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/// The process's one thread that looks at each [Guard], and has a [CallWatch] stop a call that goes past its limits.
final class Watchdog {
    static final Duration TICK = Duration.ofMillis(20);
    /// A call can take a tenth of a small heap in one usual tick.
    private static final Duration SHORT_TICK = Duration.ofMillis(2);

    private static final List<CallWatch> WATCHES = new CopyOnWriteArrayList<>();

    static volatile boolean shouldPrepare;
    static volatile long lastLookNs = System.nanoTime();

    static final ThreadStopper THREAD = new ThreadStopper("watchdog", Watchdog::run);

    static {
        THREAD.start();
    }

    private Watchdog() {}

    static Guard watch(Guard guard) {
        WATCHES.add(new CallWatch(guard));
        return guard;
    }

    static List<CallWatch> watches() {
        return WATCHES;
    }

    private static void run() {
        while (true) {
            try {
                Duration tick = WATCHES.stream().anyMatch(CallWatch::isHungry) ? SHORT_TICK : TICK;
                Thread.sleep(tick);
                lastLookNs = System.nanoTime();
                if (shouldPrepare) {
                    shouldPrepare = false;
                    CallWatch.prepare();
                }
                WATCHES.removeIf(CallWatch::isOver);
                for (CallWatch watch : WATCHES) {
                    watch.look(tick.toNanos());
                }
            } catch (OutOfMemoryError _) {
                // A call has filled the heap between two looks. It is about to fail, and to give the memory back.
            } catch (InterruptedException _) {
                // Nothing but the end of the process ends this thread.
            }
        }
    }
}
