package dev.tidewater.tools.load;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Times the records of some partitions of one output.
final class Listener implements Client.Handler {
    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Output output;
    private final @Nullable Cohorts cohorts;
    private final SecondsRecorder recorder;
    private final long sinceUs;
    private final AtomicLong received = new AtomicLong();
    private volatile boolean stopped;

    /// Records whose latency starts before `sinceUs` belong to an earlier load, and are left out.
    Listener(Output output, @Nullable Cohorts cohorts, LatencyLog log, long sinceUs) {
        this.output = output;
        this.cohorts = cohorts;
        this.recorder = new SecondsRecorder(log);
        this.sinceUs = sinceUs;
    }

    /// Listens until it is stopped, and returns how many records it timed.
    long run(Client.Receiver receiver) {
        try (receiver) {
            while (!stopped) {
                receiver.poll(POLL_NS, this);
                recorder.advance(WallClock.nowUs());
            }
        }
        recorder.flush();
        return received();
    }

    @Override
    public void onRecord(Partition partition, Slice value, @Nullable Slice position) {
        long startUs = output.startUs(value);
        if (startUs < sinceUs) {
            return;
        }
        long nowUs = WallClock.nowUs();
        String tag = cohorts == null ? output.name() : cohorts.of(partition.index(), position);
        recorder.record(tag, startUs, nowUs);
        received.lazySet(received.getPlain() + 1);
    }

    long received() {
        return received.get();
    }

    void stop() {
        stopped = true;
    }
}
