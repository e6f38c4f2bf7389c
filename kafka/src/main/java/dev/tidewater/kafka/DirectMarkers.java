package dev.tidewater.kafka;

import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;

/// [Fencing#MARKER]: asks leaders to append abort markers at the epoch above the writers'.
final class DirectMarkers {
    /// A leader that syncs does so once for each marker, and must still answer within the time-out.
    private static final int MARKERS_PER_REQUEST = 128;

    private static final long READ_BACK_NS = LoopTime.SECOND;

    private record Key(long producerId, Partition partition) {}

    private final Routes routes;

    DirectMarkers(Routes routes) {
        this.routes = routes;
    }

    void askFor(List<Fence> fences) {
        askFor(fences, Fence::onRefused);
    }

    void askFor(List<Fence> fences, BiConsumer<Fence, String> onRefused) {
        Map<Broker, List<Fence>> byLeader = new HashMap<>();
        for (Fence fence : fences) {
            Broker leader = fence.route.target();
            if (leader == null) {
                fence.onUncertain();
            } else {
                byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(fence);
            }
        }
        byLeader.forEach((leader, all) -> {
            for (int from = 0; from < all.size(); from += MARKERS_PER_REQUEST) {
                send(leader, all.subList(from, Math.min(all.size(), from + MARKERS_PER_REQUEST)), onRefused);
            }
        });
    }

    private void send(Broker leader, List<Fence> fences, BiConsumer<Fence, String> onRefused) {
        Map<Long, WritableTxnMarker> markers = new HashMap<>();
        for (Fence fence : fences) {
            Partition partition = fence.route.partition;
            markers.computeIfAbsent(fence.producerId, DirectMarkers::abortMarker)
                    .topics()
                    .add(new WritableTxnMarkerTopic()
                            .setName(partition.topic())
                            .setPartitionIndexes(List.of(partition.index())));
        }
        leader.control.submit(new Call<>(
                Api.MARKERS,
                new WriteTxnMarkersRequestData().setMarkers(List.copyOf(markers.values())),
                answer -> onAnswer(fences, answer, onRefused),
                () -> fences.forEach(Fence::onUncertain)));
    }

    private static WritableTxnMarker abortMarker(long producerId) {
        return new WritableTxnMarker()
                .setProducerId(producerId)
                .setProducerEpoch((short) (OutgoingBatch.EPOCH + 1))
                .setTransactionResult(false)
                .setCoordinatorEpoch(0);
    }

    private void onAnswer(List<Fence> fences, WriteTxnMarkersResponseData answer, BiConsumer<Fence, String> onRefused) {
        Map<Key, Errors> errors = new HashMap<>();
        for (var marker : answer.markers()) {
            for (var topic : marker.topics()) {
                for (var result : topic.partitions()) {
                    Partition partition = new Partition(topic.name(), result.partitionIndex());
                    errors.put(new Key(marker.producerId(), partition), Errors.forCode(result.errorCode()));
                }
            }
        }
        for (Fence fence : fences) {
            Errors error =
                    errors.getOrDefault(new Key(fence.producerId, fence.route.partition), Errors.NETWORK_EXCEPTION);
            if (error == Errors.NONE) {
                fence.onAccepted(READ_BACK_NS);
            } else if (Api.isTransient(error)) {
                routes.refreshSoon();
                fence.onUncertain();
            } else {
                onRefused.accept(
                        fence,
                        error == Errors.UNSUPPORTED_VERSION
                                ? "the broker does not offer " + Api.MARKERS
                                : Api.describe(error));
            }
        }
    }
}
