package dev.tidewater.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// A node's process. A pid is recycled once its process ends, so it counts only while its command line carries the
/// node's folder, or it is a node that works in that folder under an earlier name. Nothing else is ever signalled.
final class NodeProcess {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration EXEC_TIME = Duration.ofSeconds(30);
    /// Giving back a large heap takes a while.
    private static final Duration BLANK_TIME = Duration.ofSeconds(10);
    private static final String MARKER = "-Dtidewater.node=";
    private static final int LOG_TAIL_LINES = 6;

    private final Path data;
    private final long pid;

    NodeProcess(Path data, long pid) {
        this.data = data;
        this.pid = pid;
    }

    /// @param launcher a command that ends by becoming the JVM, or nothing
    static NodeProcess start(Path data, List<String> java, List<String> launcher) {
        List<String> command = new ArrayList<>(java);
        command.add(1, marker(data));
        command.addAll(0, launcher);
        try {
            Files.createDirectories(data);
            Process process = new ProcessBuilder(command)
                    .directory(data.toFile())
                    .redirectInput(Path.of("/dev/null").toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log(data).toFile()))
                    .start();
            NodeProcess started = new NodeProcess(data, process.pid());
            Waits.until(EXEC_TIME, POLL, () -> !process.isAlive() || started.isJava());
            return started;
        } catch (IOException e) {
            throw new UserError("Cannot start " + data.getFileName() + ": " + e.getMessage(), e);
        }
    }

    static Path log(Path data) {
        return data.resolveSibling("logs").resolve(data.getFileName() + ".log");
    }

    private static String marker(Path data) {
        return MARKER + data;
    }

    long pid() {
        return pid;
    }

    boolean isAlive() {
        return handle().isPresent();
    }

    /// Whether the launcher has given way to the JVM.
    private boolean isJava() {
        return handle().flatMap(handle -> handle.info().command())
                .filter(path -> path.endsWith("java"))
                .isPresent();
    }

    private Optional<ProcessHandle> handle() {
        return ProcessHandle.of(pid).filter(handle -> {
            String words = commandLine(handle);
            return words.contains(marker(data) + " ") || (words.contains(MARKER) && worksInItsFolder());
        });
    }

    /// That holds after the cluster's folder has been renamed, but not for a copy of it.
    private boolean worksInItsFolder() {
        try {
            return Files.isSameFile(Path.of("/proc", Long.toString(pid), "cwd"), data);
        } catch (IOException _) {
            return false;
        }
    }

    /// Linux shows none while a process replaces itself, as a worker does after a hang, so this waits for that.
    private static String commandLine(ProcessHandle handle) {
        Path folder = Path.of("/proc", Long.toString(handle.pid()));
        long startNs = System.nanoTime();
        try {
            while (true) {
                String words = readAtOnce(folder.resolve("cmdline"));
                if (!words.isEmpty() || hasEnded(folder) || System.nanoTime() - startNs > BLANK_TIME.toNanos()) {
                    return words.replace('\0', ' ');
                }
                Waits.sleep(POLL);
            }
        } catch (IOException _) {
            return handle.info().commandLine().orElse("");
        }
    }

    /// A second read might find that the process has changed, and end early.
    private static String readAtOnce(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = new byte[16 << 10];
            return new String(bytes, 0, Math.max(0, in.read(bytes)), UTF_8);
        }
    }

    /// Its first thread also dies when another one replaces the process.
    private static boolean hasEnded(Path folder) throws IOException {
        String status = Files.readString(folder.resolve("status"));
        return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    }

    /// Sends a signal such as `STOP`, if the process is there.
    void signal(String name) {
        if (isAlive()) {
            try {
                new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", name, Long.toString(pid))
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void terminate() {
        handle().ifPresent(ProcessHandle::destroy);
    }

    void kill() {
        handle().ifPresent(ProcessHandle::destroyForcibly);
    }

    void demandAlive() {
        if (!isAlive()) {
            throw new UserError(
                    "%s has stopped. The end of %s:\n%s".formatted(data.getFileName(), log(data), lastWords()));
        }
    }

    /// The last lines that the node wrote, without stack frames.
    private String lastWords() {
        try (Stream<String> lines = Files.lines(log(data))) {
            List<String> said = lines.filter(line -> !line.startsWith("\t")).toList();
            return String.join("\n", said.subList(Math.max(0, said.size() - LOG_TAIL_LINES), said.size()));
        } catch (IOException | UncheckedIOException e) {
            return "(" + e + ")";
        }
    }
}
