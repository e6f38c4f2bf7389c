package dev.tidewater.broker;

import java.time.Duration;
import java.util.OptionalInt;

/// Compares two brokers that follow the same leader, and says which of them appends should not wait for.
///
/// A follower *trails* in a round if it still lacks a record that the other had in the round before. Times are counted
/// in rounds, so a pause of the leader adds to none. See `journal/slow-followers.md`.
final class FollowerPair {
    static final Duration ROUND = Duration.ofMillis(20);

    private static final int RECENT_ROUNDS = 50;
    /// A follower is slow once it has trailed in so many of the recent rounds, and so many times as often as the other.
    private static final int SLOW_ROUNDS = 20;

    private static final int TIMES_THE_OTHER = 4;
    /// It stays slow until it has not stood out by half as much for so many rounds in a row.
    private static final int CLEARING_ROUNDS = 250;

    private static final class Follower {
        final int id;
        /// One bit for each recent round.
        long trailed;

        Follower(int id) {
            this.id = id;
        }

        void onRound(boolean trails) {
            trailed = (trailed << 1 | (trails ? 1 : 0)) & ((1L << RECENT_ROUNDS) - 1);
        }

        /// 1 is just enough to be slow.
        double excessOver(Follower other) {
            return (double) Long.bitCount(trailed)
                    / Math.max(SLOW_ROUNDS, TIMES_THE_OTHER * Long.bitCount(other.trailed));
        }
    }

    private final Follower first;
    private final Follower second;
    private OptionalInt slow = OptionalInt.empty();
    private int goodRounds;

    FollowerPair(int first, int second) {
        this.first = new Follower(first);
        this.second = new Follower(second);
    }

    void onRound(boolean firstTrails, boolean secondTrails) {
        first.onRound(firstTrails);
        second.onRound(secondTrails);
        goodRounds++;
        judge(first, second);
        judge(second, first);
        if (goodRounds >= CLEARING_ROUNDS) {
            slow = OptionalInt.empty();
        }
    }

    private void judge(Follower one, Follower other) {
        if (one.excessOver(other) >= (isSlow(one.id) ? 0.5 : 1)) {
            slow = OptionalInt.of(one.id);
            goodRounds = 0;
        }
    }

    OptionalInt slow() {
        return slow;
    }

    boolean isSlow(int broker) {
        return slow.equals(OptionalInt.of(broker));
    }
}
