package dev.tidewater.tools.bench;

import dev.tidewater.node.config.Values;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/// Ends the benchmark before it fills the disk, which other programs may need. How much a run writes depends on the
/// engine and on how fast it compacts, so it cannot be known in advance.
final class DiskGuard implements AutoCloseable {
    /// Brokers and an engine together write this much in a second or two.
    static final long RESERVE_BYTES = 4 * Case.GIB;

    private static final Duration INTERVAL = Duration.ofMillis(200);

    private final Thread thread;

    /// Calls `stop` once, from its own thread, with the reason.
    DiskGuard(LongSupplier freeBytes, Consumer<String> stop) {
        // A small disk keeps a share of what it had, so that small trials can still run on it.
        long reserve = Math.min(RESERVE_BYTES, freeBytes.getAsLong() / 4);
        thread = Thread.ofPlatform().daemon().name("disk-guard").start(() -> {
            try {
                while (freeBytes.getAsLong() >= reserve) {
                    Thread.sleep(INTERVAL);
                }
                stop.accept("The benchmark was stopped, since less than " + Values.sizeText(reserve)
                        + " of its disk was left. Use a smaller --scale, another --scratch, or one --peer.");
            } catch (InterruptedException e) {
                // The benchmark is over.
            }
        });
    }

    static LongSupplier freeBytesAt(Path dir) {
        File file = dir.toFile();
        return file::getUsableSpace;
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
