package dev.tidewater.node.worker;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.core.worker.schedule.Scheduler;
import dev.tidewater.node.Waits;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/// Says whether the machine, or the container, would have a core left if all of this worker's threads stopped resting.
final class CpuWatch {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private volatile boolean hasCoreToSpare;

    private CpuWatch() {}

    static CpuWatch start(int threads) {
        CpuWatch watch = new CpuWatch();
        Thread.ofPlatform().daemon().name("cpu-watch").start(() -> watch.run(threads));
        return watch;
    }

    private void run(int threads) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        while (true) {
            try {
                hasCoreToSpare = leavesCore(system.getCpuLoad(), system.getAvailableProcessors(), threads);
            } catch (OutOfMemoryError _) {
                // An input may be filling the heap. If the heap stays full, the writers end the process.
            }
            Waits.sleep(INTERVAL);
        }
    }

    /// @param load the busy share of all cores, or negative if it is not known
    static boolean leavesCore(double load, int cores, int threads) {
        return load >= 0 && (1 - load) * cores >= 1 + threads * (1 - Scheduler.BUSIEST);
    }

    boolean hasCoreToSpare() {
        return hasCoreToSpare;
    }
}
