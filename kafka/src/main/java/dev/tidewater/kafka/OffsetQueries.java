package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/// Asks leaders where partitions start and end. An answer is always to a request sent after the question was put.
final class OffsetQueries {
    private static final long RETRY_NS = 20 * MS;

    /// Followers answer only the last of these, and then only confirm the epoch.
    private enum Bound {
        START,
        LOCAL_START,
        END,
        LEADERS_END
    }

    /// @param replica whom to ask, or null for whichever leads
    private record Query(
            Route route, Bound bound, @Nullable Broker replica, long notBeforeNs, CompletableFuture<Long> result) {
        boolean isToFollower() {
            return replica != null && route.leader != null && !replica.equals(route.leader);
        }

        boolean isToOutOfSyncReplica() {
            return replica != null && !route.inSync.contains(replica);
        }
    }

    private record Destination(Broker broker, Bound bound) {}

    private final Routes routes;
    private final LoopTime time;
    private final LiveSettings settings;
    private final List<Query> unsent = new ArrayList<>();
    private final List<EndProof> proofs = new ArrayList<>();

    OffsetQueries(Routes routes, LoopTime time, LiveSettings settings) {
        this.settings = settings;
        this.routes = routes;
        this.time = time;
    }

    CompletableFuture<Long> start(Route route) {
        return ask(route, Bound.START, null);
    }

    /// Any records before this offset may be in remote storage alone.
    CompletableFuture<Long> localStart(Route route) {
        return ask(route, Bound.LOCAL_START, null);
    }

    /// The high watermark, which open transactions do not hold back.
    CompletableFuture<Long> end(Route route) {
        return ask(route, Bound.END, null);
    }

    /// The end of the leader's own log, replicated or not.
    CompletableFuture<Long> leadersEnd(Route route) {
        return ask(route, Bound.LEADERS_END, null);
    }

    /// As [#end], but never a deposed leader's.
    CompletableFuture<Long> provenEnd(Route route) {
        return prove(route, Bound.END);
    }

    /// As [#leadersEnd], but never a deposed leader's.
    CompletableFuture<Long> provenLeadersEnd(Route route) {
        return prove(route, Bound.LEADERS_END);
    }

    private CompletableFuture<Long> prove(Route route, Bound bound) {
        proofs.add(new EndProof(
                route,
                routes,
                time,
                bound == Bound.LEADERS_END ? settings : null,
                replica -> ask(route, replica.equals(route.leader) ? bound : Bound.LEADERS_END, replica)));
        time.wakeAt(time.nowNs());
        return proofs.getLast().result;
    }

    private CompletableFuture<Long> ask(Route route, Bound bound, @Nullable Broker replica) {
        unsent.add(new Query(route, bound, replica, 0, new CompletableFuture<>()));
        time.wakeAt(time.nowNs());
        return unsent.getLast().result();
    }

    /// The earliest [EndProof#dueNs], or `Long.MAX_VALUE`.
    long proofDueNs() {
        long dueNs = Long.MAX_VALUE;
        for (EndProof proof : proofs) {
            dueNs = Math.min(dueNs, proof.dueNs());
        }
        return dueNs;
    }

    /// See [EndProof#silent].
    List<String> silentFollowers() {
        return proofs.stream()
                .flatMap(proof -> proof.silent(time.nowNs()))
                .map(Broker::toString)
                .distinct()
                .sorted()
                .toList();
    }

    /// See [EndProof#awaitedDead].
    List<DeadReplica> awaitedDead() {
        return proofs.stream()
                .flatMap(proof -> proof.awaitedDead(time.nowNs()))
                .distinct()
                .sorted(Comparator.comparing(DeadReplica::topic).thenComparingInt(DeadReplica::broker))
                .toList();
    }

    void step() {
        proofs.removeIf(proof -> proof.step(time.nowNs()));
        unsent.removeIf(query -> query.result().isCancelled());
        if (unsent.isEmpty()) {
            return;
        }
        Map<Destination, Map<Partition, List<Query>>> requests = new HashMap<>();
        List<Query> queries = List.copyOf(unsent);
        unsent.clear();
        for (Query query : queries) {
            Route route = query.route();
            RuntimeException failure = route.failure();
            if (failure != null) {
                query.result().completeExceptionally(failure);
            } else if (route.leader != null && time.reached(query.notBeforeNs())) {
                Broker asked = query.replica() == null ? route.leader : query.replica();
                requests.computeIfAbsent(new Destination(asked, query.bound()), _ -> new HashMap<>())
                        .computeIfAbsent(route.partition, _ -> new ArrayList<>())
                        .add(query);
            } else {
                unsent.add(query);
            }
        }
        requests.forEach(this::send);
    }

    private void send(Destination destination, Map<Partition, List<Query>> queries) {
        Map<Partition, Integer> epochs = new HashMap<>();
        queries.forEach(
                (partition, same) -> epochs.put(partition, same.getFirst().route().leaderEpoch));
        OffsetCalls calls = new OffsetCalls(epochs, answers -> {
            answers.forEach(answer -> queries.getOrDefault(answer.partition(), List.of())
                    .forEach(query -> onAnswer(query, requireNonNull(epochs.get(answer.partition())), answer)));
            retry(queries);
        });
        destination
                .broker()
                .offsets
                .submit(
                        switch (destination.bound()) {
                            case START -> calls.listOffsets(Api.OFFSETS, ListOffsetsRequest.EARLIEST_TIMESTAMP);
                            case LOCAL_START ->
                                calls.listOffsets(Api.LOCAL_OFFSETS, ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP);
                            case END -> calls.listOffsets(Api.OFFSETS, ListOffsetsRequest.LATEST_TIMESTAMP);
                            case LEADERS_END -> calls.epochEnds();
                        });
    }

    /// @param epoch the one that the request named
    private void onAnswer(Query query, int epoch, OffsetCalls.Answer answer) {
        Errors error = answer.error();
        if (error == Errors.NONE && answer.offset() >= 0) {
            query.result().complete(answer.offset());
        } else if (answer.isFollowing() && query.isToFollower()) {
            query.result().complete(answer.offset());
        } else if (error == Errors.FENCED_LEADER_EPOCH && query.isToOutOfSyncReplica()) {
            // A proof can do without that replica, so its veto has to go into the route.
            routes.expect(query.route(), epoch + 1);
        } else if (error == Errors.UNKNOWN_LEADER_EPOCH && query.isToOutOfSyncReplica()) {
            query.result().complete(answer.offset()); // It knows of no later leader either.
        } else if (error == Errors.UNSUPPORTED_VERSION && query.bound() == Bound.LOCAL_START) {
            query.result().complete(Long.MAX_VALUE); // A vendor's tiers may hold any record.
        } else if (error != Errors.NONE && !Api.isTransient(error)) {
            query.result().completeExceptionally(new KafkaException(answer.partition() + ": " + Api.describe(error)));
        }
    }

    private void retry(Map<Partition, List<Query>> queries) {
        queries.values().stream()
                .flatMap(List::stream)
                .filter(query -> !query.result().isDone())
                .forEach(query -> {
                    unsent.add(new Query(
                            query.route(), query.bound(), query.replica(), time.nowNs() + RETRY_NS, query.result()));
                    routes.refreshSoon();
                });
    }
}
