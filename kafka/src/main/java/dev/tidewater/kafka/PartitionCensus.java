package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;

/// Proves up to when a topic has had no more partitions than [Routes] knows of.
///
/// A new partition takes records as soon as its own leader has heard of it, and any broker may be that one. So every
/// live broker is asked, and the oldest answer counts.
final class PartitionCensus {
    private static final long INTERVAL_NS = 90 * MS;
    private static final long NAMED_NS = 5_000 * MS;
    private static final long NEVER_NS = Long.MIN_VALUE / 2;

    private static final class Count {
        /// When each broker was last asked a question to which it has named no unknown partition.
        final Map<Broker, Long> confirmedNs = new HashMap<>();

        long provenNs = NEVER_NS;
    }

    private final Routes routes;
    private final LoopTime time;
    private final Map<String, Count> topics = new HashMap<>();
    private final Set<Broker> asking = new HashSet<>();
    private final Map<Broker, Long> silentSinceNs = new HashMap<>();
    private long askedNs = NEVER_NS;

    PartitionCensus(Routes routes, LoopTime time) {
        this.routes = routes;
        this.time = time;
    }

    /// How old the proof for a topic is. From now on, [#recount] asks about that topic too.
    long ageMs(String topic) {
        return Math.ceilDiv(time.exactNs() - topics.computeIfAbsent(topic, _ -> new Count()).provenNs, MS);
    }

    void recount() {
        long sentNs = time.exactNs();
        if (topics.isEmpty() || sentNs - askedNs < INTERVAL_NS) {
            return;
        }
        askedNs = sentNs;
        List<MetadataRequestTopic> names = topics.keySet().stream()
                .map(name -> new MetadataRequestTopic().setName(name))
                .toList();
        for (Broker broker : routes.liveBrokers()) {
            if (asking.add(broker)) {
                silentSinceNs.putIfAbsent(broker, sentNs);
                broker.offsets.submit(new Call<>(
                        Api.METADATA,
                        new MetadataRequestData()
                                .setAllowAutoTopicCreation(false)
                                .setTopics(names),
                        answer -> onAnswer(broker, sentNs, answer),
                        () -> asking.remove(broker)));
            }
        }
        time.wakeAt(time.nowNs());
    }

    private void onAnswer(Broker broker, long sentNs, MetadataResponseData answer) {
        asking.remove(broker);
        silentSinceNs.remove(broker);
        for (var topic : answer.topics()) {
            Count count = topics.get(topic.name());
            if (count == null || topic.errorCode() != Errors.NONE.code()) {
                continue;
            }
            if (topic.partitions().size() > routes.partitions(topic.name())) {
                var _ = routes.hasToldLeaders(broker, sentNs); // That has the routes learn of them.
                continue;
            }
            count.confirmedNs.put(broker, sentNs);
            routes.liveBrokers().stream()
                    .mapToLong(each -> count.confirmedNs.getOrDefault(each, NEVER_NS))
                    .min()
                    .ifPresent(oldestNs -> count.provenNs = Math.max(count.provenNs, oldestNs));
        }
    }

    /// The addresses of the live brokers that it has been asking in vain for some seconds.
    Stream<String> silent() {
        return routes.liveBrokers().stream()
                .filter(broker -> time.nowNs() - askedNs < NAMED_NS
                        && askedNs - silentSinceNs.getOrDefault(broker, askedNs) > NAMED_NS)
                .map(Broker::toString);
    }
}
