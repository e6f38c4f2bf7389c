package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.SECOND;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Leads one reader past a batch that has gone bad on the leader's disk. The in-sync followers stand in, each for a
/// turn, until one has brought records. They serve only what is committed, and may lag, so only their records count:
/// nothing that a follower lacks is a loss.
final class StandIn {
    private static final long TURN_NS = 2 * SECOND;

    private final Route route;
    private final LoopTime time;
    private @Nullable Broker follower;
    private int leaderEpoch;
    private long turnEndsNs;
    private long leadersEnd;

    StandIn(Route route, LoopTime time) {
        this.route = route;
        this.time = time;
    }

    boolean isOn() {
        return follower != null;
    }

    /// The broker to fetch from.
    @Nullable
    Broker broker() {
        return follower == null ? route.leader : follower;
    }

    /// The log's end, given the one in an answer of [#broker].
    long logEnd(long answered) {
        return follower == null ? answered : Math.max(answered, leadersEnd);
    }

    /// Turns to the next replica, since [#broker]'s answer was of no use.
    void onBadAnswer(long answeredEnd) {
        leadersEnd = logEnd(answeredEnd);
        turn();
    }

    /// Not to be called while a fetch is in flight.
    void step() {
        if (follower != null && (route.leaderEpoch != leaderEpoch || !route.inSync.contains(follower))) {
            finish();
        } else if (follower != null && time.reached(turnEndsNs)) {
            turn();
        }
    }

    void finish() {
        follower = null;
    }

    private void turn() {
        List<Broker> followers =
                route.inSync.stream().filter(each -> !each.equals(route.leader)).toList();
        int next = follower == null ? 0 : followers.indexOf(follower) + 1;
        follower = next < followers.size() ? followers.get(next) : null;
        leaderEpoch = route.leaderEpoch;
        turnEndsNs = time.nowNs() + TURN_NS;
    }
}
