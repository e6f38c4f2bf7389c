package dev.tidewater.tools.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// The CPU time of each living thread of some processes. Linux only.
record ThreadTimes(Map<Path, Used> byThread) {
    /// @param kind its process's place in the list, and its name without a number
    record Used(String kind, long ns) {}

    static ThreadTimes of(List<Long> pids) throws IOException {
        Map<Path, Used> byThread = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
                for (Path thread : threads.toList()) {
                    try {
                        String name = Files.readString(thread.resolve("comm")).replaceAll("[-#\\d\\s]*$", "");
                        String ns =
                                Files.readString(thread.resolve("schedstat")).split(" ", 2)[0];
                        byThread.put(thread, new Used(pids.indexOf(pid) + ":" + name, Long.parseLong(ns)));
                    } catch (IOException _) {
                        // It has ended.
                    }
                }
            }
        }
        return new ThreadTimes(byThread);
    }

    /// The nanoseconds that each kind has used for an event since an earlier reading, largest first.
    String describeSince(ThreadTimes earlier, double events) {
        Map<String, Double> byKind = new HashMap<>();
        byThread.forEach((thread, used) -> {
            Used before = earlier.byThread.get(thread);
            byKind.merge(used.kind(), (used.ns() - (before == null ? 0 : before.ns())) / events, Double::sum);
        });
        return byKind.entrySet().stream()
                .filter(kind -> kind.getValue() >= 2)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(kind -> "%s %.0f".formatted(kind.getKey(), kind.getValue()))
                .collect(joining(", "));
    }
}
