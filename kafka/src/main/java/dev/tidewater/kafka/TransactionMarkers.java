package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/// [Fencing#TRANSACTION]: has Kafka's transaction coordinator write the markers.
///
/// 1. ListTransactions, to every broker, finds the producer id's transactional id and its coordinator.
/// 2. InitProducerId raises its epoch. That alone fences nothing, since partitions do not hear of it.
/// 3. AddPartitionsToTxn and EndTxn abort an empty transaction, which leaves a marker with that epoch in each.
///
/// If the transactional id has expired or has a new producer id, only [DirectMarkers] can help.
final class TransactionMarkers {
    /// A transactional id is also unlisted while its coordinator changes, so a fence fails only after this long.
    private static final long UNLISTED_NS = 15 * SECOND;

    /// Two fencers of one writer undo each other's steps, so each waits a random time before it starts again.
    private static final long MAX_BACK_OFF_NS = 200 * MS;

    /// The coordinator answers first, then retries its markers until they are written, so asking soon adds only load.
    private static final long READ_BACK_NS = 10 * SECOND;

    private final Routes routes;
    private final LoopTime time;
    private final DirectMarkers direct;
    private final Map<Long, Target> targets = new HashMap<>();

    TransactionMarkers(Routes routes, LoopTime time, DirectMarkers direct) {
        this.routes = routes;
        this.time = time;
        this.direct = direct;
    }

    void askFor(List<Fence> fences) {
        fences.forEach(fence ->
                targets.computeIfAbsent(fence.producerId, Target::new).waiting.add(fence));
    }

    void step() {
        if (targets.isEmpty()) {
            return;
        }
        targets.values().removeIf(Target::isFinished);
        List<Target> starting = targets.values().stream().filter(Target::begin).toList();
        if (!starting.isEmpty()) {
            new Search(starting).start();
        }
    }

    /// Asks every broker which of some producer ids it coordinates.
    private final class Search {
        private final Map<Long, Target> missing = new HashMap<>();
        private int unanswered;
        private boolean complete = true;

        Search(List<Target> wanted) {
            wanted.forEach(target -> missing.put(target.producerId, target));
        }

        void start() {
            var request = new ListTransactionsRequestData().setProducerIdFilters(List.copyOf(missing.keySet()));
            unanswered = routes.liveBrokers().size();
            for (Broker broker : routes.liveBrokers()) {
                broker.control.submit(
                        new Call<>(Api.TRANSACTIONS, request, answer -> onAnswer(broker, answer), () -> onDone(false)));
            }
        }

        private void onAnswer(Broker broker, ListTransactionsResponseData answer) {
            for (var transaction : answer.transactionStates()) {
                Target target = missing.remove(transaction.producerId());
                if (target != null) {
                    target.raiseEpoch(broker, transaction.transactionalId());
                }
            }
            onDone(answer.errorCode() == Errors.NONE.code());
        }

        private void onDone(boolean answered) {
            complete &= answered;
            if (--unanswered == 0) {
                missing.values().forEach(complete ? Target::onUnlisted : Target::retry);
            }
        }
    }

    /// One producer id, with at most one transaction under way.
    private final class Target {
        final long producerId;
        final List<Fence> waiting = new ArrayList<>();
        /// Those in the attempt under way.
        private List<Fence> current = List.of();
        /// Those that have been in any attempt, and whose markers have not been read.
        private final Set<Fence> unread = new HashSet<>();

        private long notBeforeNs;
        private long unlistedSinceNs;

        Target(long producerId) {
            this.producerId = producerId;
        }

        boolean isFinished() {
            unread.removeIf(fence -> fence.markerOffset.isDone());
            return waiting.isEmpty() && current.isEmpty() && unread.isEmpty();
        }

        boolean begin() {
            if (waiting.isEmpty() || !current.isEmpty() || !time.reached(notBeforeNs)) {
                return false;
            }
            current = List.copyOf(waiting);
            unread.addAll(current);
            waiting.clear();
            return true;
        }

        void raiseEpoch(Broker coordinator, String id) {
            unlistedSinceNs = 0;
            call(coordinator, Api.PRODUCER_ID, ProducerIdentity.request(id), answer -> {
                if (!succeeded(answer.errorCode())) {
                    return;
                }
                if (answer.producerId() == producerId) {
                    addPartitions(coordinator, id, answer.producerEpoch());
                } else {
                    onUnlisted();
                }
            });
        }

        private void addPartitions(Broker coordinator, String id, short epoch) {
            var request = new AddPartitionsToTxnRequestData()
                    .setV3AndBelowTransactionalId(id)
                    .setV3AndBelowProducerId(producerId)
                    .setV3AndBelowProducerEpoch(epoch);
            for (Fence fence : current) {
                String name = fence.route.partition.topic();
                if (request.v3AndBelowTopics().find(name) == null) {
                    request.v3AndBelowTopics().add(new AddPartitionsToTxnTopic().setName(name));
                }
                request.v3AndBelowTopics().find(name).partitions().add(fence.route.partition.index());
            }
            call(coordinator, Api.ADD_PARTITIONS, request, answer -> {
                short error = answer.resultsByTopicV3AndBelow().stream()
                        .flatMap(topic -> topic.resultsByPartition().stream())
                        .map(result -> Errors.forCode(result.partitionErrorCode()))
                        .filter(found -> found != Errors.NONE && found != Errors.OPERATION_NOT_ATTEMPTED)
                        .findFirst()
                        .orElse(Errors.NONE)
                        .code();
                if (succeeded(error)) {
                    abort(coordinator, id, epoch);
                }
            });
        }

        private void abort(Broker coordinator, String id, short epoch) {
            var request = new EndTxnRequestData()
                    .setTransactionalId(id)
                    .setProducerId(producerId)
                    .setProducerEpoch(epoch)
                    .setCommitted(false);
            call(coordinator, Api.END_TRANSACTION, request, answer -> {
                if (succeeded(answer.errorCode())) {
                    finish().forEach(fence -> fence.onAccepted(READ_BACK_NS));
                }
            });
        }

        void onUnlisted() {
            if (unlistedSinceNs == 0) {
                unlistedSinceNs = time.nowNs();
            }
            notBeforeNs = time.nowNs() + MAX_BACK_OFF_NS;
            boolean hopeless = time.nowNs() - unlistedSinceNs > UNLISTED_NS;
            direct.askFor(finish(), (fence, reason) -> {
                if (hopeless) {
                    fence.onRefused("its transactional id has expired, and a direct marker was refused: " + reason
                            + ". Allow Alter on the cluster until the job has recovered");
                } else {
                    fence.onUncertain();
                }
            });
        }

        void retry() {
            notBeforeNs = time.nowNs() + ThreadLocalRandom.current().nextLong(MAX_BACK_OFF_NS);
            routes.refreshSoon();
            finish().forEach(Fence::onUncertain);
        }

        /// Ends the attempt unless the step succeeded.
        private boolean succeeded(short code) {
            Errors error = Errors.forCode(code);
            boolean raced = error == Errors.PRODUCER_FENCED
                    || error == Errors.INVALID_PRODUCER_EPOCH
                    || error == Errors.INVALID_TXN_STATE
                    || error == Errors.INVALID_PRODUCER_ID_MAPPING;
            if (raced || Api.isTransient(error)) {
                retry();
            } else if (error != Errors.NONE) {
                finish().forEach(fence -> fence.onRefused(Api.describe(error)));
            }
            return error == Errors.NONE;
        }

        private <R> void call(Broker coordinator, Api<R> api, ApiMessage request, Consumer<R> onAnswer) {
            coordinator.control.submit(new Call<>(api, request, onAnswer, this::retry));
        }

        private List<Fence> finish() {
            List<Fence> ended = current;
            current = List.of();
            return ended;
        }
    }
}
