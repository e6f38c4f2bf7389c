package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.DeadReplica;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Passes on a leader's answer once it is known that the leader had not been replaced when the question was put.
///
/// A leader that is cut off does not hear of the election, and goes on answering. But a replica that has heard of it
/// refuses a request that names an earlier epoch than its own. So every replica is asked, and one refusal is a veto.
///
/// All that are named as in sync have to confirm the epoch. That list may be stale too, so the others may stay silent
/// only if they are too few to have saved a record among themselves. In an outside topic, one may be enough for that.
final class EndProof {
    /// Kafka drops a dead or frozen broker from the in-sync replicas when its session ends, by default after 9 s. This
    /// leaves time for a change of controller too. A follower that is silent for longer is taken to serve others.
    private static final long DROPPED_NS = 20_000 * MS;

    /// A follower that is well answers long before this.
    private static final long NAMED_NS = 5_000 * MS;

    /// A record is saved once so many replicas have it. Tidewater's topics acknowledge none before that.
    private static final int SAVING_REPLICAS = 2;

    /// How long it waits for a veto from a replica that it could do without.
    private static final long VETO_NS = 300 * MS;

    final CompletableFuture<Long> result = new CompletableFuture<>();

    private final Route route;
    private final Routes routes;
    private final LoopTime time;
    private final @Nullable LiveSettings outside;
    private final Function<Broker, CompletableFuture<Long>> ask;
    /// All are for `leaderEpoch`.
    private final Map<Broker, CompletableFuture<Long>> answers = new HashMap<>();

    private int leaderEpoch;
    private long dueNs = Long.MAX_VALUE;
    private long vetoDueNs = Long.MAX_VALUE;
    /// Since when it has lacked only the word of a replica that is listed as dead.
    private long deadSinceNs = Long.MAX_VALUE;

    /// @param outside null unless a record counts that only one broker has. No live one can be done without then, and
    ///     a dead one only if the topic's settings let no broker acknowledge a record alone.
    /// @param ask puts the question to one replica, naming the route's epoch
    EndProof(
            Route route,
            Routes routes,
            LoopTime time,
            @Nullable LiveSettings outside,
            Function<Broker, CompletableFuture<Long>> ask) {
        this.outside = outside;
        this.routes = routes;
        this.time = time;
        this.route = route;
        this.ask = ask;
    }

    /// When the followers should have answered or been dropped. `Long.MAX_VALUE` until the leader has answered.
    long dueNs() {
        return dueNs;
    }

    /// The followers that have kept it waiting for some seconds since the leader answered.
    Stream<Broker> silent(long nowNs) {
        return dueNs - DROPPED_NS + NAMED_NS > nowNs
                ? Stream.empty()
                : answers.entrySet().stream()
                        .filter(answer -> !answer.getValue().isDone())
                        .map(Map.Entry::getKey);
    }

    /// The replica that is listed as dead, if that has kept it waiting for some seconds.
    Stream<DeadReplica> awaitedDead(long nowNs) {
        return deadSinceNs > nowNs - NAMED_NS
                ? Stream.empty()
                : route.outOfSync.stream()
                        .filter(id -> !routes.brokersById().containsKey(id))
                        .map(id -> new DeadReplica(route.partition.topic(), id));
    }

    /// Returns whether it is over.
    boolean step(long nowNs) {
        if (leaderEpoch != route.leaderEpoch || route.leader == null) {
            leaderEpoch = route.leaderEpoch;
            withdraw();
        }
        RuntimeException failure = route.failure();
        if (failure != null) {
            result.completeExceptionally(failure);
        } else if (route.leader != null && route.inSync.contains(route.leader)) {
            collect(route.leader, nowNs);
        }
        if (result.isDone()) {
            withdraw();
        }
        return result.isDone();
    }

    private void collect(Broker leader, long nowNs) {
        boolean isProved = true;
        for (Broker replica : route.inSync) {
            CompletableFuture<Long> answer = answers.computeIfAbsent(replica, ask);
            if (answer.isCompletedExceptionally()) {
                result.completeExceptionally(answer.exceptionNow());
                return;
            }
            isProved &= answer.isDone();
        }
        int silent = 0;
        boolean mayBeVetoed = false;
        for (int id : route.outOfSync) {
            Broker replica = routes.brokersById().get(id); // Kafka gives no address for a broker that it has fenced.
            if (replica == null || answers.computeIfAbsent(replica, ask).state() != Future.State.SUCCESS) {
                silent++;
                mayBeVetoed |= replica != null;
            }
        }
        CompletableFuture<Long> end = requireNonNull(answers.get(leader));
        if (!end.isDone()) {
            return;
        }
        dueNs = Math.min(dueNs, nowNs + DROPPED_NS);
        vetoDueNs = Math.min(vetoDueNs, nowNs + VETO_NS);
        if (silent >= SAVING_REPLICAS || (outside != null && mayBeVetoed)) {
            deadSinceNs = Long.MAX_VALUE;
            routes.refreshSoon();
        } else if (isProved && silent > 0 && mayOneAcknowledge()) {
            // That is no stall, since another worker would wait just the same.
            dueNs = Long.MAX_VALUE;
            deadSinceNs = Math.min(deadSinceNs, nowNs);
            routes.refreshSoon();
        } else if (isProved && (!mayBeVetoed || time.reached(vetoDueNs))) {
            result.complete(end.resultNow());
        }
    }

    private boolean mayOneAcknowledge() {
        if (outside == null) {
            return false;
        }
        LiveSettings.Told told = outside.of(route.partition.topic());
        return told == null || told.minInSync() < SAVING_REPLICAS;
    }

    private void withdraw() {
        answers.values().forEach(answer -> answer.cancel(false));
        answers.clear();
        deadSinceNs = Long.MAX_VALUE;
        vetoDueNs = Long.MAX_VALUE;
        dueNs = Long.MAX_VALUE;
    }
}
