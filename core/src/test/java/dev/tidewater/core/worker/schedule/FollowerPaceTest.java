package dev.tidewater.core.worker.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Clock;
import org.junit.jupiter.api.Test;

class FollowerPaceTest implements Clock {
    private final FollowerPace catchUp = new FollowerPace(this);
    private long nowNs = 10_000_000_000_000L;

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMs() {
        return nowNs / 1_000_000;
    }

    @Test
    void followerGainsOnTheLaneAFewTimesOverAndFasterFromFarBehind() {
        assertThat(msToCatchUp(6_000, 20)).isBetween(1_400L, 2_000L);
        assertThat(msToCatchUp(600_000, 1)).isLessThan(45_000);
    }

    @Test
    void quietLaneIsNotWaitedFor() {
        assertThat(msToCatchUp(6_000, 0.05)).isLessThan(50);
    }

    private long msToCatchUp(long behindMs, double eventsPerMs) {
        long startMs = wallMs();
        double laneMs = (double) (startMs - behindMs);
        while (laneMs < wallMs()) {
            int items = catchUp.mayGoOn() ? BulkScheduler.TURN_ITEMS : 0;
            nowNs += items == 0 ? 1_000_000 : 100_000;
            if (items > 0) {
                catchUp.onReplayed((long) laneMs, (long) (laneMs + items / eventsPerMs));
                laneMs += items / eventsPerMs;
            }
        }
        return wallMs() - startMs;
    }
}
