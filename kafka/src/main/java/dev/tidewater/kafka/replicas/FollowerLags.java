package dev.tidewater.kafka.replicas;

import dev.tidewater.core.log.Partition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// Works out for how long each follower has lacked records that its leader had.
///
/// A lag runs from the leader's answer to the question that the follower was asked. So a slow way to a broker, or a
/// pause of this process, only makes lags look shorter.
final class FollowerLags {
    /// Of each broker. They span several seconds, and a longer lag counts as that long.
    private static final int ANSWERS_KEPT = 50;

    private final Map<Integer, Deque<Ends>> own = new HashMap<>();
    private final Map<Integer, Ends> replicated = new HashMap<>();

    void add(Ends ends) {
        if (ends.kind() == Ends.Kind.REPLICATED) {
            replicated.put(ends.broker(), ends);
            return;
        }
        Deque<Ends> kept = answersOf(ends.broker());
        kept.add(ends);
        if (kept.size() > ANSWERS_KEPT) {
            kept.remove();
        }
    }

    /// The worst lag of each of a leader's followers, over the partitions that it leads.
    Map<Integer, Long> behind(int leader, ReplicaMap map) {
        Map<Integer, Long> lagsMs = new HashMap<>();
        map.partitions().forEach((partition, replicas) -> {
            for (int follower : replicas.leader() == leader ? replicas.order() : List.<Integer>of()) {
                if (follower != leader && map.live().contains(follower)) {
                    lagMs(partition, replicas, follower).ifPresent(lagMs -> lagsMs.merge(follower, lagMs, Math::max));
                }
            }
        });
        return lagsMs;
    }

    /// A follower that is silent may only be cut off from this process. Its leader then speaks for it. So it does where
    /// the follower's answer leaves a partition out, but that word may be old, and counts as of its own time.
    private OptionalLong lagMs(Partition partition, Replicas replicas, int follower) {
        Ends told = answersOf(follower).peekLast();
        Ends vouched = replicated.get(replicas.leader());
        Ends latest =
                told == null || endOf(told, partition) < 0 || (vouched != null && vouched.askedMs() > told.askedMs())
                        ? vouched
                        : told;
        long end =
                Math.max(endOf(told, partition), replicas.inSync().contains(follower) ? endOf(vouched, partition) : -1);
        if (latest == null || end < 0) {
            return OptionalLong.empty();
        }
        long sinceMs = latest.askedMs();
        for (Ends leaders : answersOf(replicas.leader()).reversed()) {
            if (endOf(leaders, partition) <= end) {
                break;
            }
            sinceMs = Math.min(sinceMs, leaders.answeredMs());
        }
        return OptionalLong.of(latest.askedMs() - sinceMs);
    }

    private static long endOf(@Nullable Ends ends, Partition partition) {
        return ends == null ? -1 : ends.offsets().getOrDefault(partition, -1L);
    }

    private Deque<Ends> answersOf(int broker) {
        return own.computeIfAbsent(broker, _ -> new ArrayDeque<>());
    }
}
