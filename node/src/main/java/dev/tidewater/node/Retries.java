package dev.tidewater.node;

import dev.tidewater.kafka.Causes;
import dev.tidewater.kafka.KafkaConfig;
import java.time.Duration;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node outlasts any absence of Kafka and any refused login, since nothing restarts it.
public final class Retries {
    private static final Logger LOG = LoggerFactory.getLogger(Retries.class);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private Retries() {}

    public static <T> T untilKafkaAnswers(KafkaConfig kafka, Function<KafkaConfig, T> attempt) {
        for (long failures = 0; ; failures++) {
            try {
                return attempt.apply(kafka);
            } catch (KafkaException e) {
                if (!Causes.mayPass(e)) {
                    throw e;
                }
                LOG.warn("Waiting for Kafka: {}", Causes.of(e));
                Waits.sleep(PAUSE.plus(kafka.reconnectBackoff(failures)));
            }
        }
    }

    public static void pause() {
        Waits.sleep(PAUSE);
    }
}
