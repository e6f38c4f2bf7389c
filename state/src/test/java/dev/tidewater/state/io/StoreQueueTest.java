package dev.tidewater.state.io;

import static dev.tidewater.core.state.StoreUse.AWAITED;
import static dev.tidewater.core.state.StoreUse.CHECKPOINT;
import static dev.tidewater.core.state.StoreUse.COPY;
import static dev.tidewater.core.state.StoreUse.RECOVERY;
import static dev.tidewater.core.state.StoreUse.REPAIR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.state.StoreUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// The store here serves one request at a time, in the order in which they were sent.
class StoreQueueTest implements Clock {
    private static final int MIB = 1 << 20;

    private final Deque<Runnable> inFlight = new ArrayDeque<>();
    private final List<StoreUse> served = new ArrayList<>();
    private final StoreQueue queue =
            new StoreQueue((_, _, task) -> inFlight.add(task), this, new StoreQueue.Capacity(64, 64 * MIB));
    private long nowNs;
    private long answerMs = 10;

    @Test
    void busyUsesDivideTheStoreByTheirSharesAndNoneStarves() {
        for (StoreUse use : StoreUse.values()) {
            submit(use, 2_000, 0);
        }
        serve(200);
        served.clear();

        serve(570);

        // Of 64 places, 16 and 8 parts in 29; and half of 2, 2 and 1 parts.
        assertThat(Stream.of(AWAITED, RECOVERY, CHECKPOINT, COPY, REPAIR).map(this::servedFor))
                .containsExactly(350, 170, 20, 20, 10);
    }

    @Test
    void aUseThatIsAloneGetsAllAndBytesAreChargedToo() {
        submit(RECOVERY, 100, 0);
        assertThat(inFlight).hasSize(64);
        serve(100);

        submit(RECOVERY, 100, 3 * MIB);
        assertThat(inFlight).hasSize(16);
    }

    @Test
    void anAwaitedReadPassesABacklogOfUploads() {
        submit(CHECKPOINT, 100, 15 * MIB);

        submit(AWAITED, 30, 0);

        serve(32);
        assertThat(servedFor(AWAITED)).isEqualTo(30);
    }

    @Test
    void bytesInFlightStayWithinTheCapacity() {
        submit(RECOVERY, 100, 15 * MIB);

        submit(AWAITED, 100, 2 * MIB);

        assertThat(queue.totals().values().stream()
                        .mapToLong(StoreUse.Totals::bytes)
                        .sum())
                .isEqualTo(64 * MIB);
    }

    @Test
    void slowAnswersHoldBackOnlyBackgroundWorkAndOnlyWhileTheyLast() {
        answerMs = 2_000;
        submit(COPY, 200, 0);
        serve(50);
        assertThat(inFlight).hasSize(1);

        answerMs = 10;
        serve(10);
        assertThat(inFlight).hasSize(32);

        answerMs = 2_000;
        serve(140);
        submit(RECOVERY, 100, 0);
        assertThat(inFlight).hasSize(64);
    }

    @Test
    void aHurriedRequestLeavesItsLine() {
        submit(COPY, 100, 0);
        AtomicReference<StoreUse> use = new AtomicReference<>(COPY);
        queue.submit(use::get, 5, () -> {});
        nowNs += 7_000;

        use.set(AWAITED);
        queue.reconsider();

        assertThat(queue.totals()).containsEntry(AWAITED, new StoreUse.Totals(1, 5, 7));
    }

    private void submit(StoreUse use, int count, int bytes) {
        for (int i = 0; i < count; i++) {
            queue.submit(() -> use, bytes, () -> {
                nowNs += answerMs * 1_000_000;
                served.add(use);
            });
        }
    }

    private void serve(int count) {
        IntStream.range(0, count).forEach(_ -> inFlight.remove().run());
    }

    private int servedFor(StoreUse use) {
        return Collections.frequency(served, use);
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMs() {
        return nowMs();
    }
}
