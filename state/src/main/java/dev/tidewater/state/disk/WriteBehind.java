package dev.tidewater.state.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/// Writes finished files from the page cache to the disk, one at a time, while nobody waits for them.
///
/// A move's copies would otherwise pile up until the system writes gigabytes at once. That holds up whatever else uses
/// the disk, such as cold reads or a broker's appends, for hundreds of milliseconds. See `journal/unseen-moves.md`.
final class WriteBehind implements AutoCloseable {
    /// Many files are merged away sooner, and need never be written.
    private static final Duration DELAY = Duration.ofSeconds(3);
    /// A sync for each of 100,000 small bins would cost more than their pages do.
    private static final long LEAST_BYTES = 64 << 10;

    /// Its thread starts with the first file.
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
            .name("write-behind")
            .daemon()
            .inheritInheritableThreadLocals(false)
            .factory());

    synchronized void add(Path file, long bytes) {
        if (bytes >= LEAST_BYTES && !writer.isShutdown()) {
            var _ = writer.schedule(() -> write(file), DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private static void write(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(false);
        } catch (IOException _) {
            // It has been deleted, or the disk is failing. The disk is a cache, and each read is checked.
        }
    }

    @Override
    public synchronized void close() {
        var _ = writer.shutdownNow();
    }
}
