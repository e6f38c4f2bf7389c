package dev.tidewater.kafka;

import java.util.Optional;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/// The one thing that a topic's settings must allow before it is adopted. It blocks and throws as [Topics] does.
public final class AdoptionLimits {
    /// The default of Kafka's clients and of its older brokers. A full batch stays below it.
    private static final long LEAST_BATCH_BYTES = 1_000_000;

    private AdoptionLimits() {}

    /// It is empty too if the settings may not be read. Copying then says so when it meets the limit.
    public static Optional<String> faultOf(Topics topics, String topic) {
        try {
            ConfigEntry limit = topics.settingsOf(topic).get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
            return Optional.ofNullable(limit)
                    .map(ConfigEntry::value)
                    .filter(bytes -> Long.parseLong(bytes) < LEAST_BATCH_BYTES)
                    .map(bytes ->
                            "its max.message.bytes is %s, and must be at least %d".formatted(bytes, LEAST_BATCH_BYTES));
        } catch (TopicAuthorizationException _) {
            return Optional.empty();
        }
    }
}
