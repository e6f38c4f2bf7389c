package dev.tidewater.tools.bench;

import dev.tidewater.tools.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;

/// A process that the benchmark started. It is killed when it is closed, or when the JVM exits.
final class Child implements AutoCloseable {
    private final Process process;
    private final Path log;
    private final Thread onExit = new Thread(this::kill);

    Child(ProcessBuilder command, Path log) {
        this.log = log;
        Unchecked.run(() -> Files.createDirectories(log.toAbsolutePath().getParent()));
        process = Unchecked.get(() -> command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start());
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /// Runs a command to its end, and throws if it fails.
    static void run(ProcessBuilder command, Path log) {
        try (Child child = new Child(command, log)) {
            if (child.process.onExit().join().exitValue() != 0) {
                throw child.failure();
            }
        }
    }

    long pid() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    IllegalStateException failure() {
        return new IllegalStateException(lastWords());
    }

    String lastWords() {
        var lines = Unchecked.get(() -> Files.readAllLines(log));
        return "A process of the benchmark has ended. " + log.getFileName() + " ends with:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 15), lines.size()));
    }

    /// Sends SIGTERM, and waits until it has ended.
    void terminate() {
        process.destroy();
        process.onExit().join();
    }

    void kill() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }
}
