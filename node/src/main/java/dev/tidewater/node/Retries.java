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

    private static volatile boolean hasJoined;

    private Retries() {}

    /// The node's settings have now worked. So from here on any refusal is waited out, such as a withdrawn permission
    /// or a certificate that is being replaced.
    static void onJoined() {
        hasJoined = true;
    }

    public static <T> T untilKafkaAnswers(KafkaConfig kafka, Function<KafkaConfig, T> attempt) {
        return untilKafkaAnswers(kafka, attempt, hasJoined);
    }

    static <T> T untilKafkaAnswers(KafkaConfig kafka, Function<KafkaConfig, T> attempt, boolean areSettingsProven) {
        for (long failures = 0; ; failures++) {
            try {
                return attempt.apply(kafka);
            } catch (KafkaException e) {
                if (!areSettingsProven && !Causes.mayPass(e)) {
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
