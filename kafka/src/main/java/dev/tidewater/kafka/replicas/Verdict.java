package dev.tidewater.kafka.replicas;

import java.util.Set;

/// What [SlowBrokers] makes of the brokers. One that is neither slow nor proven keeps what it leads, and gets nothing
/// back.
///
/// @param slow should lead nothing
/// @param recovering were slow a moment ago. They may well be again, so they lead only what is their own.
/// @param proven have kept up for long enough to lead again
/// @param slowTrios each holds a partition, and has only slow brokers. No change of leader helps there.
public record Verdict(Set<Integer> slow, Set<Integer> recovering, Set<Integer> proven, Set<Set<Integer>> slowTrios) {
    public static final Verdict NONE = new Verdict(Set.of(), Set.of(), Set.of());

    public Verdict(Set<Integer> slow, Set<Integer> recovering, Set<Integer> proven) {
        this(slow, recovering, proven, Set.of());
    }

    /// Whether a slow broker leads the partition, or would after Kafka's next election.
    public boolean holdsUp(Replicas replicas) {
        return slow.contains(replicas.leader()) || slow.contains(replicas.preferred());
    }

    boolean isInSlowTrio(int broker) {
        return slowTrios.stream().anyMatch(trio -> trio.contains(broker));
    }

    boolean maySucceed(int broker) {
        return mayTakeBack(broker) && !recovering.contains(broker);
    }

    boolean mayTakeBack(int broker) {
        return !slow.contains(broker) && !isInSlowTrio(broker);
    }
}
