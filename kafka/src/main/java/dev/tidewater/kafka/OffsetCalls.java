package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;

/// The requests for some partitions' offsets at one broker. They are a consumer's, so they need only Describe on the
/// topics, and no quota on bytes holds them up. See `journal/consumers-requests.md`.
///
/// @param epochs the leader epoch that is named for each partition
/// @param onOver gets no answers if the request is lost
record OffsetCalls(Map<Partition, Integer> epochs, Consumer<List<Answer>> onOver) {
    /// @param isFollowing whether the broker has shown that it is a follower, in just the named epoch
    record Answer(Partition partition, Errors error, long offset, boolean isFollowing) {}

    Call<?> listOffsets(Api<ListOffsetsResponseData> api, long timestamp) {
        var request = new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setIsolationLevel(IsolationLevel.READ_UNCOMMITTED.id());
        BrokerCalls.byTopic(
                        epochs.keySet(),
                        partition -> new ListOffsetsPartition()
                                .setPartitionIndex(partition.index())
                                .setCurrentLeaderEpoch(epochOf(partition))
                                .setTimestamp(timestamp))
                .forEach((topic, asked) -> request.topics()
                        .add(new ListOffsetsTopic().setName(topic).setPartitions(asked)));
        return new Call<>(api, request, answer -> onOver.accept(listedIn(answer)), this::onLost);
    }

    private static List<Answer> listedIn(ListOffsetsResponseData answer) {
        return answer.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(result -> new Answer(
                                new Partition(topic.name(), result.partitionIndex()),
                                Errors.forCode(result.errorCode()),
                                result.offset(),
                                false)))
                .toList();
    }

    /// Asks where the named epochs end, which for a leader is where its own log does.
    ///
    /// A follower checks the epoch too, and then says "not the leader". But so does a broker that no longer has the
    /// partition. So each is asked about again under the next epoch, which only a replica can call unknown.
    Call<?> epochEnds() {
        var request =
                new OffsetForLeaderEpochRequestData().setReplicaId(OffsetsForLeaderEpochRequest.CONSUMER_REPLICA_ID);
        BrokerCalls.byTopic(epochs.keySet(), partition -> List.of(epochEnd(partition, 0), epochEnd(partition, 1)))
                .forEach((topic, pairs) -> request.topics()
                        .add(new OffsetForLeaderTopic()
                                .setTopic(topic)
                                .setPartitions(
                                        pairs.stream().flatMap(List::stream).toList())));
        return new Call<>(Api.EPOCH_ENDS, request, answer -> onOver.accept(pairedIn(answer)), this::onLost);
    }

    private OffsetForLeaderPartition epochEnd(Partition partition, int epochsAhead) {
        return new OffsetForLeaderPartition()
                .setPartition(partition.index())
                .setCurrentLeaderEpoch(epochOf(partition) + epochsAhead)
                .setLeaderEpoch(epochOf(partition));
    }

    /// Kafka answers the questions in turn.
    private static List<Answer> pairedIn(OffsetForLeaderEpochResponseData answer) {
        List<Answer> answers = new ArrayList<>();
        for (var topic : answer.topics()) {
            for (int at = 0; at + 1 < topic.partitions().size(); at += 2) {
                EpochEndOffset named = topic.partitions().get(at);
                EpochEndOffset next = topic.partitions().get(at + 1);
                Errors error = Errors.forCode(named.errorCode());
                if (named.partition() == next.partition()) {
                    answers.add(new Answer(
                            new Partition(topic.topic(), named.partition()),
                            error,
                            named.endOffset(),
                            error == Errors.NOT_LEADER_OR_FOLLOWER
                                    && next.errorCode() == Errors.UNKNOWN_LEADER_EPOCH.code()));
                }
            }
        }
        return answers;
    }

    private int epochOf(Partition partition) {
        return requireNonNull(epochs.get(partition));
    }

    private void onLost() {
        onOver.accept(List.of());
    }
}
