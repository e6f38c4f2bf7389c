package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.Ends;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.Round;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;

/// Asks every replica of some topics where its log ends. It writes nothing, and waits for no broker. For one thread.
public final class ReplicaProbe implements AutoCloseable {
    private record Question(int broker, Ends.Kind kind) {}

    private static final long MAP_AGE_NS = 500 * MS;

    private final BrokerCalls calls;
    /// With the time at which each was put.
    private final Map<Question, Long> open = new HashMap<>();

    private final List<Ends> answers = new ArrayList<>();

    public ReplicaProbe(KafkaConfig config, Collection<String> topics) {
        calls = new BrokerCalls(config, topics);
    }

    /// What is known so far. Later rounds bring it up to date, from a prompt broker: a slow one's news is late too.
    public ReplicaMap map(Set<Integer> slow) {
        answers.stream()
                .filter(answer -> !slow.contains(answer.broker()))
                .flatMap(answer -> Stream.ofNullable(calls.routes.brokersById().get(answer.broker())))
                .findFirst()
                .ifPresent(prompt -> calls.refresh(MAP_AGE_NS, prompt));
        return calls.routes.replicaMap();
    }

    /// Asks each broker that has answered its last question, and takes in answers for so long.
    public Round round(ReplicaMap map, Duration time) {
        List<Integer> asked =
                map.holders().stream().filter(map.live()::contains).toList();
        boolean isAnySilent = !answers.stream()
                .filter(ends -> ends.kind() == Ends.Kind.OWN)
                .map(Ends::broker)
                .toList()
                .containsAll(asked);
        answers.clear();
        long askedMs = calls.time.exactNs() / MS;
        for (int broker : asked) {
            ask(new Question(broker, Ends.Kind.OWN), map.heldBy(broker), askedMs);
            if (isAnySilent) {
                ask(new Question(broker, Ends.Kind.REPLICATED), map.ledBy(broker), askedMs);
            }
        }
        calls.poll(time, () -> false);
        Map<Integer, Long> unansweredMs = new HashMap<>();
        open.forEach((question, sinceMs) ->
                unansweredMs.merge(question.broker(), calls.time.nowNs() / MS - sinceMs, Math::max));
        return new Round(List.copyOf(answers), unansweredMs);
    }

    /// A quota says nothing about a broker's speed, so a broker that has throttled this client is left out meanwhile.
    private void ask(Question question, List<Partition> partitions, long askedMs) {
        Broker broker = calls.routes.brokersById().get(question.broker());
        if (broker != null
                && !partitions.isEmpty()
                && !broker.offsets.isThrottled()
                && open.putIfAbsent(question, askedMs) == null) {
            broker.offsets.submit(new Call<>(
                    Api.FETCH,
                    request(partitions),
                    answer -> {
                        open.remove(question);
                        answers.add(new Ends(
                                question.broker(),
                                question.kind(),
                                askedMs,
                                calls.time.exactNs() / MS,
                                offsetsIn(answer, question.kind(), partitions)));
                    },
                    () -> open.remove(question)));
        }
    }

    /// It fetches from beyond the end of the present epoch. Any replica answers a consumer that does so with no
    /// records, and with where that epoch ends in its own log. See `journal/consumers-requests.md`.
    private FetchRequestData request(List<Partition> partitions) {
        FetchRequestData request = new FetchRequestData().setMaxBytes(0);
        BrokerCalls.byTopic(partitions, calls.routes::route)
                .values()
                .forEach(routes -> request.topics()
                        .add(new FetchTopic()
                                .setTopicId(routes.getFirst().topicId)
                                .setPartitions(routes.stream()
                                        .map(route -> new FetchPartition()
                                                .setPartition(route.partition.index())
                                                .setFetchOffset(Long.MAX_VALUE)
                                                .setLastFetchedEpoch(route.leaderEpoch))
                                        .toList())));
        return request;
    }

    /// A follower tells nothing until it has a batch of that epoch.
    private Map<Partition, Long> offsetsIn(FetchResponseData answer, Ends.Kind kind, List<Partition> asked) {
        Map<Partition, Long> offsets = new HashMap<>();
        for (Partition partition : asked) {
            PartitionData found = Fetcher.find(answer, calls.routes.route(partition));
            if (found != null && FetchResponse.isDivergingEpoch(found)) {
                offsets.put(
                        partition,
                        kind == Ends.Kind.OWN ? found.divergingEpoch().endOffset() : found.highWatermark());
            }
        }
        return offsets;
    }

    @Override
    public void close() {
        calls.close();
    }
}
