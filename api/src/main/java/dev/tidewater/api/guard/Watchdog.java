package dev.tidewater.api.guard;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/// The process's one thread that looks at each [Guard], and has a [CallWatch] stop a call that goes past its limits.
final class Watchdog {
    static final Duration TICK = Duration.ofMillis(20);

    private static final List<CallWatch> WATCHES = new CopyOnWriteArrayList<>();
    private static final Patience PATIENCE = new Patience();

    static {
        Thread.ofPlatform().daemon().name("watchdog").start(Watchdog::run);
    }

    private Watchdog() {}

    static Guard watch(Guard guard) {
        WATCHES.add(new CallWatch(guard, PATIENCE));
        return guard;
    }

    private static void run() {
        while (true) {
            try {
                Thread.sleep(TICK);
                WATCHES.removeIf(CallWatch::isOver);
                for (CallWatch watch : WATCHES) {
                    watch.look();
                }
            } catch (OutOfMemoryError _) {
                // A call has filled the heap between two looks. It is about to fail, and to give the memory back.
            } catch (InterruptedException _) {
                // Nothing but the end of the process ends this thread.
            }
        }
    }
}
