package dev.tidewater.tools.bench;

import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Holds the processes of one run to their memory, page cache included, each in a control group of its own below
/// this process's. Without that, files that "do not fit in memory" are read from the machine's memory all the same.
final class MemoryLimit implements AutoCloseable {
    private static final Path ROOT = Path.of("/sys/fs/cgroup");
    private static final String V1_MARK = ":memory:";
    private static final String V2_MARK = "0::";
    private static final long PROBE_BYTES = Case.GIB;

    private final boolean wanted;
    private final Map<String, Path> groups = new HashMap<>();
    private final Thread onExit = new Thread(this::killAndRemove);
    private @Nullable String refusal;

    MemoryLimit(boolean wanted) {
        this.wanted = wanted;
        Runtime.getRuntime().addShutdownHook(onExit);
        try {
            if (wanted) {
                create("probe", PROBE_BYTES);
            }
        } catch (IOException e) {
            refusal = e.toString();
        }
    }

    boolean holds() {
        return wanted && refusal == null;
    }

    /// What a result's set-up ends with.
    String describe() {
        if (!wanted) {
            return "";
        }
        return holds()
                ? ", memory limited with the page cache included"
                : ", NO MEMORY LIMIT, since no control group could be made (" + refusal + ")";
    }

    /// What to put before a command, so that it runs within `bytes` from its first page on.
    synchronized List<String> launcher(String name, long bytes) {
        if (!holds()) {
            return List.of();
        }
        Path group = groups.containsKey(name) ? groups.get(name) : Unchecked.get(() -> create(name, bytes));
        return List.of("sh", "-c", "echo $$ > \"$0/cgroup.procs\" && exec \"$@\"", String.valueOf(group));
    }

    private Path create(String name, long bytes) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("/proc/self/cgroup"));
        boolean v1 = lines.stream().anyMatch(line -> line.contains(V1_MARK));
        String own = lines.stream()
                .filter(line -> v1 ? line.contains(V1_MARK) : line.startsWith(V2_MARK))
                .map(line -> line.substring(line.indexOf('/') + 1))
                .findFirst()
                .orElseThrow(() -> new IOException("this process is in no memory control group"));
        Path group = Files.createDirectory((v1 ? ROOT.resolve("memory") : ROOT)
                .resolve(own)
                .resolve("tidewater-bench-" + ProcessHandle.current().pid() + "-" + name));
        groups.put(name, group);
        Files.writeString(
                group.resolve(v1 ? "memory.limit_in_bytes" : "memory.max"),
                Long.toString(bytes),
                StandardOpenOption.WRITE);
        return group;
    }

    /// A group cannot be removed while it has a process. All that it has were started for this run.
    private synchronized void killAndRemove() {
        for (Path group : new ArrayList<>(groups.values())) {
            try {
                for (String pid : Files.readAllLines(group.resolve("cgroup.procs"))) {
                    ProcessHandle.of(Long.parseLong(pid))
                            .filter(ProcessHandle::destroyForcibly)
                            .ifPresent(process -> process.onExit().join());
                }
                Files.delete(group);
            } catch (IOException e) {
                Rig.progress("cannot remove " + group + ": " + e);
            }
        }
        groups.clear();
    }

    @Override
    public void close() {
        killAndRemove();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }
}
