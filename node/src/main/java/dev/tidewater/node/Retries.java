package dev.tidewater.node;

import java.time.Duration;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node outlasts any absence of Kafka, since nothing restarts it.
public final class Retries {
    private static final Logger LOG = LoggerFactory.getLogger(Retries.class);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private Retries() {}

    public static <T> T untilKafkaAnswers(Supplier<T> attempt) {
        while (true) {
            try {
                return attempt.get();
            } catch (RetriableException e) {
                LOG.warn("Waiting for Kafka: {}", e.getMessage());
                pause();
            }
        }
    }

    public static void pause() {
        Waits.sleep(PAUSE);
    }
}
