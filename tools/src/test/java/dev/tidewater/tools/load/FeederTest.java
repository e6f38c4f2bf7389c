package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FeederTest {
    private static final Output DUE = Output.Route.passThrough("in", "out").answers();

    /// A closed loop would send fewer events, with later times, and so hide the stall.
    @Test
    void eventsThatAStallHoldsUpKeepTheirDueTimes() {
        List<Long> dueUs = new ArrayList<>();
        AtomicLong endUs = new AtomicLong(Long.MAX_VALUE);
        Client.Sender stalled = new Client.Sender() {
            @Override
            public void send(int partition, Slice key, Slice value) {
                dueUs.add(DUE.startUs(value));
            }

            @Override
            public boolean isFull() {
                endUs.compareAndSet(Long.MAX_VALUE, WallClock.nowUs() + 100_000);
                return WallClock.nowUs() < endUs.get() + 50_000;
            }

            @Override
            public void work(long timeoutNs) {}

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };

        long sent = new Feeder(LaneTraffic.of(new Traffic(1, 100, 5, 2, Set.of()), 1, List.of(0)), stalled)
                .pace(50_000, new RushHours(), 1000, endUs::get);

        assertThat(dueUs).hasSize((int) sent).hasSizeGreaterThan(4500).isSorted();
        assertThat(dueUs.getLast()).isLessThanOrEqualTo(endUs.get());
    }
}
