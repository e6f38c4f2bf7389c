package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Cleanup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/// Asks for topics' present settings, but only while somebody wants to know them.
final class LiveSettings {
    private static final long LIFE_NS = 2 * SECOND;
    private static final long RETRY_NS = 500 * MS;
    private static final List<String> CLEANUP_NAMES = List.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.RETENTION_MS_CONFIG,
            TopicConfig.RETENTION_BYTES_CONFIG,
            TopicConfig.DELETE_RETENTION_MS_CONFIG);
    private static final List<String> NAMES = Stream.concat(
                    CLEANUP_NAMES.stream(), Stream.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG))
            .toList();

    /// @param minInSync the topic's `min.insync.replicas`, or 1 if the job may not read it
    record Told(Cleanup cleanup, int minInSync) {}

    /// @param told null while the answer is awaited
    private record Known(@Nullable Told told, long untilNs) {}

    private final Routes routes;
    private final LoopTime time;
    private final Map<String, Known> byTopic = new HashMap<>();
    private int turn;

    LiveSettings(Routes routes, LoopTime time) {
        this.routes = routes;
        this.time = time;
    }

    @Nullable
    Told of(String topic) {
        Known known = byTopic.get(topic);
        if (known != null && time.nowNs() < known.untilNs) {
            return known.told;
        }
        byTopic.put(topic, new Known(null, time.nowNs() + RETRY_NS));
        List<Broker> live = List.copyOf(routes.liveBrokers());
        if (!live.isEmpty()) {
            turn = (turn + 1) % live.size();
            ask(live.get(turn), topic);
        }
        return null;
    }

    private void ask(Broker broker, String topic) {
        var resource = new DescribeConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic)
                .setConfigurationKeys(NAMES);
        broker.settings.submit(new Call<>(
                Api.SETTINGS,
                new DescribeConfigsRequestData().setResources(List.of(resource)),
                answer -> answer.results().stream()
                        .filter(result -> !Api.isTransient(Errors.forCode(result.errorCode())))
                        .forEach(result -> byTopic.put(topic, new Known(read(result), time.nowNs() + LIFE_NS))),
                () -> {}));
    }

    /// A refusal lists no settings.
    private static Told read(DescribeConfigsResponseData.DescribeConfigsResult result) {
        Map<String, String> told = new HashMap<>();
        result.configs().stream()
                .filter(setting -> setting.value() != null)
                .forEach(setting -> told.put(setting.name(), setting.value()));
        return new Told(
                cleanupIn(told), Integer.parseInt(told.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1")));
    }

    private static Cleanup cleanupIn(Map<String, String> told) {
        if (!told.keySet().containsAll(CLEANUP_NAMES)) {
            return Cleanup.UNTOLD;
        }
        ToLongFunction<String> number = name -> Long.parseLong(requireNonNull(told.get(name)));
        String policy = requireNonNull(told.get(TopicConfig.CLEANUP_POLICY_CONFIG));
        boolean expires = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
                && (number.applyAsLong(TopicConfig.RETENTION_MS_CONFIG) >= 0
                        || number.applyAsLong(TopicConfig.RETENTION_BYTES_CONFIG) >= 0);
        return new Cleanup(
                policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT) && !expires,
                number.applyAsLong(TopicConfig.DELETE_RETENTION_MS_CONFIG));
    }
}
