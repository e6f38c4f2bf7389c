package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/// Passes on a leader's answer once it is known that the leader had not been replaced when the question was put.
///
/// A leader that is cut off does not hear of the election, and goes on answering. But its successor is one of the
/// in-sync replicas, and refuses a request that names an earlier epoch than its own. So each of them is asked too.
final class EndProof {
    /// Kafka drops a dead or frozen broker from the in-sync replicas when its session ends, by default after 9 s. This
    /// leaves time for a change of controller too. A follower that is silent for longer is taken to serve others.
    private static final long DROPPED_NS = 20_000 * MS;

    /// A follower that is well answers long before this.
    private static final long NAMED_NS = 5_000 * MS;

    final CompletableFuture<Long> result = new CompletableFuture<>();

    private final Route route;
    private final Function<Broker, CompletableFuture<Long>> ask;
    /// All are for `leaderEpoch`.
    private final Map<Broker, CompletableFuture<Long>> answers = new HashMap<>();

    private int leaderEpoch;
    private long dueNs = Long.MAX_VALUE;

    /// @param ask puts the question to one replica, naming the route's epoch
    EndProof(Route route, Function<Broker, CompletableFuture<Long>> ask) {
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
                : route.inSync.stream()
                        .filter(replica -> answers.containsKey(replica)
                                && !answers.get(replica).isDone());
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
        CompletableFuture<Long> end = requireNonNull(answers.get(leader));
        if (isProved) {
            result.complete(end.resultNow());
        } else if (end.isDone()) {
            dueNs = Math.min(dueNs, nowNs + DROPPED_NS);
        }
    }

    private void withdraw() {
        answers.values().forEach(answer -> answer.cancel(false));
        answers.clear();
        dueNs = Long.MAX_VALUE;
    }
}
