package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;

/// Finds out which of a topic's settings a cluster lets its users choose. Managed ones fix some, and cap others.
final class TopicPolicy {
    /// It bounds the trials where a cluster refuses a topic whatever its settings.
    private static final int MOST_DEMANDED = 3;

    private TopicPolicy() {}

    /// Subclasses of the last stand for other faults, such as a missing permission.
    static boolean isRefusal(KafkaException e) {
        return e instanceof PolicyViolationException
                || e instanceof InvalidRequestException
                || e.getClass() == InvalidConfigurationException.class;
    }

    /// The settings that the cluster takes together, with lesser values where those will do. It creates nothing.
    static Map<String, String> allowed(Admin admin, NewTopic topic) {
        Map<String, String> allowed = new TreeMap<>(demanded(admin, topic));
        topic.configs()
                .forEach((name, wanted) -> choices(allowed, name, wanted)
                        .filter(more -> takes(admin, topic, more))
                        .findFirst()
                        .ifPresent(allowed::putAll));
        return allowed;
    }

    /// The fewest settings that the cluster takes, since it may demand some. None if it takes no choice of them.
    private static Map<String, String> demanded(Admin admin, NewTopic topic) {
        List<Map<String, String>> all = new ArrayList<>(List.of(Map.of()));
        topic.configs()
                .forEach((name, wanted) -> all.addAll(all.stream()
                        .filter(some -> some.size() < MOST_DEMANDED)
                        .flatMap(some -> choices(some, name, wanted))
                        .toList()));
        all.sort(Comparator.comparingInt(Map::size));
        return all.stream()
                .filter(some -> takes(admin, topic, some))
                .findFirst()
                .orElse(Map.of());
    }

    /// `settings` with one more, at each value that will do.
    private static Stream<Map<String, String>> choices(Map<String, String> settings, String name, String wanted) {
        return TopicSettings.choices(name, wanted).stream().map(value -> {
            Map<String, String> more = new TreeMap<>(settings);
            more.put(name, value);
            return more;
        });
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
