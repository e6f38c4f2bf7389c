package dev.tidewater.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/// The threads that work for one of a job's layouts. A failure of any ends the process, until they are closed.
public final class Threads implements AutoCloseable {
    private static final Duration REPEAT = Duration.ofMillis(100);

    private final List<Thread> all = new CopyOnWriteArrayList<>();
    private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
    private volatile boolean isClosed;

    public void start(String name, Runnable work) {
        start(Thread.ofPlatform().name(name), work);
    }

    public void start(Thread.Builder.OfPlatform kind, Runnable work) {
        all.add(kind.daemon().start(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                if (!isClosed) {
                    throw e;
                }
            }
        }));
    }

    /// Has something closed once the threads have ended, in the reverse order of these calls.
    public <T extends AutoCloseable> T own(T resource) {
        resources.addFirst(resource);
        return resource;
    }

    /// Interrupts the threads until they have ended, without waiting for that.
    @Override
    public void close() {
        end(Thread::interrupt);
    }

    /// The same for threads that have been told to end in another way.
    public void release() {
        end(_ -> {});
    }

    private void end(Consumer<Thread> urge) {
        isClosed = true;
        Thread.ofPlatform().daemon().name("closer").start(() -> {
            Waits.until(Waits.FOREVER, REPEAT, () -> {
                all.forEach(urge);
                return all.stream().noneMatch(Thread::isAlive);
            });
            for (AutoCloseable resource : resources) {
                try {
                    resource.close();
                } catch (Exception e) {
                    LoggerFactory.getLogger(Threads.class).warn("Something of another layout stays: {}", e.toString());
                }
            }
        });
    }
}
