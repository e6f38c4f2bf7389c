package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.DelayedOperations;
import kafka.cluster.Partition;
import org.apache.kafka.metadata.MetadataCache;
import org.apache.kafka.server.replica.Replica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/// Keeps the slow one of a partition's two followers out of the in-sync set, so that appends do not wait for it.
///
/// Kafka changes that set in its usual way, and is only told that the follower is behind. The follower goes on copying,
/// and may return at once if the other one leaves the set. See `journal/slow-followers.md`.
public final class SlowFollowers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowFollowers.class);
    private static final ClassDesc SELF = ClassDesc.of(SlowFollowers.class.getName());
    private static final ClassDesc PARTITION = ClassDesc.of("kafka.cluster.Partition");
    private static final int LEFT_IN_SYNC = 2;

    /// A broker that has restarted has another epoch, and so no past.
    private record Follower(int id, long epoch) {}

    private record Followers(Follower first, Follower second) {}

    /// What the last round saw of a partition.
    private record Sight(Followers followers, long firstEnd, long secondEnd, OptionalInt slow) {
        boolean isSlow(int broker) {
            return slow.isPresent() && slow.getAsInt() == broker;
        }
    }

    private static final Set<Partition> LED = ConcurrentHashMap.newKeySet();

    private static volatile Map<Partition, Sight> sights = Map.of();

    private final Map<Followers, FollowerPair> pairs = new HashMap<>();

    private SlowFollowers() {}

    static void install() throws IOException, IllegalAccessException {
        ClassDesc metadata = ClassDesc.of(MetadataCache.class.getName());
        KafkaPatch.install(
                DelayedOperations.class,
                "Partition",
                KafkaPatch.atEnd("updateAssignmentAndIsr", PARTITION, SELF, "onAssigned"),
                new KafkaPatch(
                        "isFollowerOutOfSync",
                        ReturnInstruction.class::isInstance,
                        1,
                        code -> orIsLeftOut(code).ireturn()),
                new KafkaPatch(
                        "isReplicaIsrEligible",
                        KafkaPatch.calls(metadata, "isBrokerFenced"),
                        1,
                        code -> orIsLeftOut(code.invokeinterface(
                                metadata, "isBrokerFenced", MethodTypeDesc.of(CD_boolean, CD_int)))));
    }

    /// Both methods take the follower's id first.
    private static CodeBuilder orIsLeftOut(CodeBuilder code) {
        return code.aload(0)
                .iload(1)
                .invokestatic(SELF, "isLeftOut", MethodTypeDesc.of(CD_boolean, PARTITION, CD_int))
                .ior();
    }

    static void start() {
        Routine.start("tidewater-followers", FollowerPair.ROUND, new SlowFollowers()::round);
    }

    public static void onAssigned(Partition partition) {
        if (hasFollowers(partition)) {
            LED.add(partition);
        }
    }

    private static boolean hasFollowers(Partition partition) {
        return partition.remoteReplicas().nonEmpty();
    }

    public static boolean isLeftOut(Partition partition, int follower) {
        Sight sight = sights.get(partition);
        Set<Integer> inSync = partition.partitionState().isr();
        return sight != null
                && sight.isSlow(follower)
                && inSync.size() - (inSync.contains(follower) ? 1 : 0) >= LEFT_IN_SYNC;
    }

    private void round() {
        LED.removeIf(partition -> !hasFollowers(partition));
        Map<Partition, Sight> seen = new HashMap<>();
        Map<Followers, Set<Follower>> trailing = new HashMap<>();
        for (Partition partition : LED) {
            Sight sight = look(partition);
            if (sight != null) {
                seen.put(partition, sight);
                addTrailing(partition, sight, trailing.computeIfAbsent(sight.followers(), _ -> new HashSet<>()));
            }
        }
        pairs.keySet().retainAll(trailing.keySet());
        trailing.forEach(this::judge);
        sights = seen;
        seen.forEach((partition, sight) -> {
            if (sight.slow().isPresent()) {
                partition.maybeShrinkIsr();
            }
        });
    }

    /// Null unless the partition has two followers, and commits nothing without one of them.
    private @Nullable Sight look(Partition partition) {
        List<Replica> replicas = CollectionConverters.asJavaCollection(partition.remoteReplicas()).stream()
                .sorted(Comparator.comparingInt(Replica::brokerId))
                .toList();
        if (replicas.size() != 2
                || partition.isReassigning()
                || !partition.leaderLogIfLocal().exists(log -> log.config().minInSyncReplicas == LEFT_IN_SYNC)) {
            return null;
        }
        Followers followers = new Followers(follower(replicas.getFirst()), follower(replicas.getLast()));
        FollowerPair pair = pairs.get(followers);
        return new Sight(
                followers,
                replicas.getFirst().stateSnapshot().logEndOffset(),
                replicas.getLast().stateSnapshot().logEndOffset(),
                pair == null ? OptionalInt.empty() : pair.slow());
    }

    private static Follower follower(Replica replica) {
        return new Follower(
                replica.brokerId(), replica.stateSnapshot().brokerEpoch().orElse(-1L));
    }

    private static void addTrailing(Partition partition, Sight now, Set<Follower> trailing) {
        Sight before = sights.get(partition);
        if (before != null && before.followers().equals(now.followers())) {
            Follower first = now.followers().first();
            Follower second = now.followers().second();
            if (now.firstEnd() < before.secondEnd() && counts(partition, now, first)) {
                trailing.add(first);
            }
            if (now.secondEnd() < before.firstEnd() && counts(partition, now, second)) {
                trailing.add(second);
            }
        }
    }

    /// A follower that is catching up holds up no append, and is not slow for lacking records.
    private static boolean counts(Partition partition, Sight sight, Follower follower) {
        return partition.partitionState().isr().contains(follower.id()) || sight.isSlow(follower.id());
    }

    private void judge(Followers followers, Set<Follower> trailing) {
        FollowerPair pair = pairs.computeIfAbsent(
                followers,
                _ -> new FollowerPair(followers.first().id(), followers.second().id()));
        OptionalInt before = pair.slow();
        pair.onRound(trailing.contains(followers.first()), trailing.contains(followers.second()));
        if (!pair.slow().equals(before)) {
            pair.slow()
                    .ifPresent(broker -> LOG.warn("Broker {} copies slowly, so appends stop waiting for it", broker));
        }
    }
}
