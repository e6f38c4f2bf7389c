package dev.tidewater.tools.bench;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Which processors processes may use, and what they have used. Linux only.
final class Processors {
    private static final Path THIS_THREAD = Path.of("/proc/thread-self");

    private Processors() {}

    /// Runs `start` on the last `count` processors that this thread has. The processes that it starts keep to them,
    /// and their JVMs size themselves accordingly.
    static void confining(int count, Path log, Runnable start) {
        String allowed = field(THIS_THREAD.resolve("status"), "Cpus_allowed_list:");
        BinSet all = BinSet.parse(allowed);
        allow(BinSet.of(all.stream().skip(Math.max(0, all.size() - count))).toString(), log);
        try {
            start.run();
        } finally {
            allow(allowed, log);
        }
    }

    private static void allow(String list, Path log) {
        String thread = field(THIS_THREAD.resolve("status"), "Pid:");
        Child.run(new ProcessBuilder("taskset", "-pc", list, thread), log);
    }

    /// User and system time together.
    static double cpuSeconds(List<Long> pids) {
        return pids.stream()
                        .map(pid -> ProcessHandle.of(pid)
                                .flatMap(process -> process.info().totalCpuDuration())
                                .orElseThrow(() -> new IllegalStateException(
                                        "process " + pid + " ended while it was being measured")))
                        .reduce(Duration.ZERO, Duration::plus)
                        .toNanos()
                / 1e9;
    }

    /// How often each of the processes' living threads has gone to sleep, and so been woken.
    static Map<Path, Long> wakeUps(List<Long> pids) throws IOException {
        Map<Path, Long> counts = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
                threads.forEach(thread -> counts.put(thread, wakeUps(thread)));
            }
        }
        return counts;
    }

    private static long wakeUps(Path thread) {
        try {
            return Long.parseLong(field(thread.resolve("status"), "voluntary_ctxt_switches:"));
        } catch (UncheckedIOException threadHasEnded) {
            return 0;
        }
    }

    /// What was read from the disk itself, and not from the page cache.
    static long diskReadBytes(List<Long> pids) {
        return sumOfIo(pids, "read_bytes:");
    }

    /// What was sent to the disk, or to the page cache on its way there.
    static long diskWrittenBytes(List<Long> pids) {
        return sumOfIo(pids, "write_bytes:");
    }

    /// The most that any one of the processes has had in memory, with its libraries but without other cached files.
    static long peakResidentBytes(List<Long> pids) {
        return pids.stream()
                .map(pid -> field(Path.of("/proc", pid.toString(), "status"), "VmHWM:"))
                .mapToLong(text -> Long.parseLong(text.replace(" kB", "")) << 10)
                .max()
                .orElse(0);
    }

    private static long sumOfIo(List<Long> pids, String name) {
        return pids.stream()
                .mapToLong(pid -> Long.parseLong(field(Path.of("/proc", pid.toString(), "io"), name)))
                .sum();
    }

    private static String field(Path file, String name) {
        return Unchecked.get(() -> Files.readAllLines(file)).stream()
                .filter(line -> line.startsWith(name))
                .map(line -> line.substring(name.length()).strip())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(file + " has no " + name));
    }
}
