package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.join;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;

/// Finds out which of a topic's settings a cluster lets its users choose. Managed ones fix some, and cap others.
final class TopicPolicy {
    private TopicPolicy() {}

    /// Subclasses of the last stand for other faults, such as a missing permission.
    static boolean isRefusal(KafkaException e) {
        return e instanceof PolicyViolationException
                || e instanceof InvalidRequestException
                || e.getClass() == InvalidConfigurationException.class;
    }

    /// The settings that the cluster takes, each by itself, with lesser values where those will do. It creates nothing.
    static Map<String, String> allowed(Admin admin, NewTopic topic) {
        Map<String, String> allowed = new TreeMap<>();
        topic.configs()
                .forEach((name, wanted) -> TopicSettings.choices(name, wanted).stream()
                        .filter(value -> takes(admin, topic, Map.of(name, value)))
                        .findFirst()
                        .ifPresent(value -> allowed.put(name, value)));
        return allowed;
    }

    private static boolean takes(Admin admin, NewTopic topic, Map<String, String> settings) {
        NewTopic trial = new NewTopic(topic.name(), topic.numPartitions(), topic.replicationFactor()).configs(settings);
        try {
            join(admin.createTopics(List.of(trial), new CreateTopicsOptions().validateOnly(true))
                    .all());
            return true;
        } catch (KafkaException e) {
            if (isRefusal(e)) {
                return false;
            }
            throw e;
        }
    }
}
