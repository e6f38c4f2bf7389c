package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeederTest {
    private static final Output DUE = Output.Route.passThrough("in", "out").answers();

    /// A closed loop would send fewer events, with later times, and so hide the stall.
    @Test
    void eventsThatAStallHoldsUpKeepTheirDueTimes(@TempDir Path folder) throws IOException {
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

        Path file = folder.resolve("log");
        long sent = pace(stalled, 0, endUs, file);

        assertThat(dueUs).hasSize((int) sent).hasSizeGreaterThan(4500).isSorted();
        assertThat(dueUs.getLast()).isLessThanOrEqualTo(endUs.get());
        Latencies logged = Latencies.read(List.of(file));
        Latencies.Summary late = logged.summary(Feeder.SENT_LATE, logged.whole());
        assertThat(late.count()).isEqualTo(sent);
        assertThat(late.p50Ms()).isGreaterThan(90);
    }

    @Test
    void nothingIsDueOrSentBeforeTheStart(@TempDir Path folder) throws IOException {
        long startUs = WallClock.nowUs() + 300_000;
        AtomicLong endUs = new AtomicLong(Long.MAX_VALUE);
        Client.Sender sender = new Client.Sender() {
            @Override
            public void send(int partition, Slice key, Slice value) {
                assertThat(DUE.startUs(value)).isBetween(startUs, WallClock.nowUs());
                endUs.set(DUE.startUs(value));
            }

            @Override
            public boolean isFull() {
                return false;
            }

            @Override
            public void work(long timeoutNs) {}

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };

        assertThat(pace(sender, startUs, endUs, folder.resolve("log"))).isPositive();
    }

    private static long pace(Client.Sender sender, long startUs, AtomicLong endUs, Path file) throws IOException {
        try (LatencyLog log = new LatencyLog(file)) {
            return new Feeder(LaneTraffic.of(new Traffic(1, 100, 5, 2, Set.of()), 1, List.of(0)), sender)
                    .pace(50_000, new RushHours(), 1000, startUs, endUs::get, new SecondsRecorder(log));
        }
    }
}
