package dev.tidewater.node;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs where an event loop is when a turn takes long. Others see only silence, which does not tell a slow disk from
/// a slow function of the job.
public final class StallWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);
    /// Longer than any loop waits for I/O.
    private static final Duration LONG_TURN = Duration.ofMillis(400);

    private static final int FRAMES = 24;

    private final Thread watched = Thread.currentThread();
    private final AtomicLong turns = new AtomicLong();
    private volatile boolean closed;

    private StallWatch() {}

    public static StallWatch ofThisThread() {
        StallWatch watch = new StallWatch();
        Thread.ofPlatform().daemon().name("stall-watch").start(watch::watch);
        return watch;
    }

    public void onTurn() {
        turns.lazySet(turns.getPlain() + 1);
    }

    private void watch() {
        long reported = -1;
        while (!closed) {
            long before = turns.get();
            Waits.sleep(LONG_TURN);
            if (!closed && turns.get() == before && before != reported) {
                reported = before;
                report();
            }
        }
    }

    private void report() {
        try {
            LOG.warn("{} has been held up for {} ms or more, at{}", watched.getName(), LONG_TURN.toMillis(), stack());
        } catch (OutOfMemoryError _) {
            // The turn is long because job code is filling the heap. That ends the call, and need not end the process.
        }
    }

    private String stack() {
        return Arrays.stream(watched.getStackTrace())
                .limit(FRAMES)
                .map(frame -> "\n\t" + frame)
                .collect(joining());
    }

    @Override
    public void close() {
        closed = true;
    }
}
