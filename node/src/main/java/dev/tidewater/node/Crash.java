package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tidewater.internal.guard.FullHeap;
import dev.tidewater.node.config.UserError;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Ends the process when a thread fails, and says why even if the heap is full. After a broken invariant nothing in the
/// process can be trusted, not even to hand its bins over.
final class Crash implements Thread.UncaughtExceptionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Crash.class);

    // All that the last resort needs is made beforehand.
    private final Runtime runtime = Runtime.getRuntime();
    private final FileOutputStream standardError = new FileOutputStream(FileDescriptor.err);
    private final byte[] heapIsFull =
            "ERROR Crash - Stopping, because the heap of %d MiB is full. Raise worker-memory, or have the job keep less outside its state.%n"
                    .formatted(runtime.maxMemory() >> 20)
                    .getBytes(US_ASCII);

    private Crash() {}

    static void install() throws InterruptedException {
        Crash crash = new Crash();
        // Each of its steps loads classes when first used. Any call about hooks loads those of halting.
        crash.write(0);
        var _ = isOfMemory(new Error());
        FullHeap.awaitReport();
        crash.runtime.removeShutdownHook(Thread.currentThread());
        Thread.setDefaultUncaughtExceptionHandler(crash);
    }

    /// One at a time, or a second thread could end the process before the first has said anything.
    @Override
    public synchronized void uncaughtException(Thread thread, Throwable error) {
        boolean hasSaidWhy = false;
        try {
            if (error instanceof UserError) {
                LOG.error(error.getMessage());
            } else {
                LOG.error("Stopping, because the thread {} failed", thread.getName(), error);
            }
            hasSaidWhy = true;
        } finally {
            try {
                write(hasSaidWhy ? 0 : heapIsFull.length);
                if (isOfMemory(error)) {
                    FullHeap.awaitReport();
                }
            } catch (InterruptedException _) {
                // It ends at once.
            } finally {
                runtime.halt(1);
            }
        }
    }

    private static boolean isOfMemory(Throwable error) {
        return error instanceof OutOfMemoryError || error.getCause() instanceof OutOfMemoryError;
    }

    private void write(int length) {
        try {
            standardError.write(heapIsFull, 0, length);
        } catch (IOException _) {
            // There is nowhere left to say it.
        }
    }
}
