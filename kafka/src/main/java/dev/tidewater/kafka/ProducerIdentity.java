package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/// Obtains a fresh producer id. Under [Fencing#TRANSACTION] it also keeps that id's transactional id from expiring,
/// which plain appends do not, and without which the writer could not be fenced.
///
/// A renewal raises the epoch that the coordinator holds. The writer goes on with its first, since partitions know
/// only of the epochs in their own batches and markers.
final class ProducerIdentity {
    private static final long RETRY_NS = 25 * MS;
    private static final int TRANSACTION_TIMEOUT_MS = 5000;
    /// Near 32767 the coordinator swaps the producer id for a new one. Stopping here leaves epochs for fences.
    private static final int LAST_RENEWAL_EPOCH = 30_000;

    private final Network network;
    private final Routes routes;
    private final LoopTime time;
    private final @Nullable String transactionalId;
    private final long renewalNs;
    private long producerId = -1;
    /// The greatest long while a request is under way, or if no more is needed.
    private long dueNs;

    private @Nullable String failure;

    ProducerIdentity(KafkaConfig config, Network network, Routes routes) {
        this.network = network;
        this.routes = routes;
        this.time = network.time;
        this.renewalNs = config.renewalNs();
        this.transactionalId =
                config.fencing() == Fencing.TRANSACTION ? config.transactionalIdPrefix() + UUID.randomUUID() : null;
    }

    static InitProducerIdRequestData request(@Nullable String transactionalId) {
        return new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MS);
    }

    /// -1 until there is one.
    long producerId() {
        return producerId;
    }

    @Nullable
    String failure() {
        return failure;
    }

    void step() {
        if (!time.reached(dueNs) || routes.liveBrokers().isEmpty()) {
            return;
        }
        dueNs = Long.MAX_VALUE;
        List<Broker> brokers = List.copyOf(routes.liveBrokers());
        Broker any = brokers.get(ThreadLocalRandom.current().nextInt(brokers.size()));
        if (transactionalId == null) {
            initialise(any);
            return;
        }
        var request =
                new FindCoordinatorRequestData().setKey(transactionalId).setKeyType(CoordinatorType.TRANSACTION.id());
        any.control.submit(new Call<>(
                Api.COORDINATOR,
                request,
                answer -> {
                    if (succeeded(answer.errorCode())) {
                        initialise(network.broker(answer.host(), answer.port()));
                    }
                },
                this::retry));
    }

    private void initialise(Broker broker) {
        broker.control.submit(new Call<>(Api.PRODUCER_ID, request(transactionalId), this::onAnswer, this::retry));
    }

    private void onAnswer(InitProducerIdResponseData answer) {
        if (!succeeded(answer.errorCode())) {
            return;
        }
        if (producerId < 0) {
            producerId = answer.producerId();
        }
        if (answer.producerId() != producerId) {
            failure = "the transactional id of producer " + producerId + " expired before it could be renewed";
        } else if (answer.producerEpoch() >= LAST_RENEWAL_EPOCH) {
            failure = "producer " + producerId + " has used up its epochs";
        } else if (transactionalId != null) {
            dueNs = time.nowNs() + renewalNs;
        }
    }

    private boolean succeeded(short code) {
        Errors error = Errors.forCode(code);
        if (Api.isTransient(error)) {
            retry();
        } else if (error != Errors.NONE) {
            failure = "Kafka refused a producer id: " + Api.describe(error);
        }
        return error == Errors.NONE;
    }

    private void retry() {
        dueNs = time.nowNs() + RETRY_NS;
        time.wakeAt(dueNs);
    }
}
