package dev.tidewater.broker;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Repeats a task beside Kafka, on a thread of its own, whatever it throws.
final class Routine {
    private static final Logger LOG = LoggerFactory.getLogger(Routine.class);

    interface Task {
        void run() throws IOException;
    }

    private Routine() {}

    static void start(String name, Duration pause, Task task) {
        Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                while (true) {
                    Thread.sleep(pause);
                    try {
                        task.run();
                    } catch (IOException e) {
                        LOG.debug("Kafka or a peer did not answer", e);
                    } catch (RuntimeException e) {
                        LOG.warn("Cannot look after the cluster", e);
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
