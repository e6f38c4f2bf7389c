package dev.tidewater.kafka.replicas;

import java.util.Set;

/// What [SlowBrokers] makes of the brokers. One that is neither slow nor proven keeps what it leads, and gets nothing
/// back.
///
/// @param slow should lead nothing
/// @param recovering were slow a moment ago. They may well be again, so they succeed no other leader.
/// @param proven have kept up for long enough to lead again
public record Verdict(Set<Integer> slow, Set<Integer> recovering, Set<Integer> proven) {
    public static final Verdict NONE = new Verdict(Set.of(), Set.of(), Set.of());

    boolean maySucceed(int broker) {
        return !slow.contains(broker) && !recovering.contains(broker);
    }
}
