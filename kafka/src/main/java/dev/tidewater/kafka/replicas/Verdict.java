package dev.tidewater.kafka.replicas;

import java.util.Set;

/// What [SlowBrokers] makes of the brokers. One that is neither slow nor proven keeps what it leads, and gets nothing
/// back.
///
/// @param slow should lead nothing
/// @param recovering were slow a moment ago. They may well be again, so they succeed no other leader.
/// @param proven have kept up for long enough to lead again
/// @param slowTrios each holds a partition, and has only slow brokers. No change of leader helps there.
public record Verdict(Set<Integer> slow, Set<Integer> recovering, Set<Integer> proven, Set<Set<Integer>> slowTrios) {
    public static final Verdict NONE = new Verdict(Set.of(), Set.of(), Set.of());

    public Verdict(Set<Integer> slow, Set<Integer> recovering, Set<Integer> proven) {
        this(slow, recovering, proven, Set.of());
    }

    boolean isInSlowTrio(int broker) {
        return slowTrios.stream().anyMatch(trio -> trio.contains(broker));
    }

    boolean maySucceed(int broker) {
        return !slow.contains(broker) && !recovering.contains(broker) && !isInSlowTrio(broker);
    }
}
