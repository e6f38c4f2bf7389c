package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    private static final long MIB = 1 << 20;

    @Test
    void theCacheGivesWayToTheRestOfTheProcessDownToHalf() {
        MemoryPlan plan = new MemoryPlan(1, 4096 * MIB, 1024 * MIB, 2750 * MIB);
        assertThat(plan.cacheBytesBeside(1100 * MIB)).isEqualTo(2750 * MIB);
        assertThat(plan.cacheBytesBeside(1500 * MIB) + 1500 * MIB).isBetween(3800 * MIB, 4000 * MIB);
        assertThat(plan.cacheBytesBeside(4000 * MIB)).isEqualTo(1375 * MIB);
    }

    @Test
    void onlyVeryManyBinsEnlargeTheHeap() {
        assertThat(MemoryPlan.of(1, 4096 * MIB, 8_000).heapBytes()).isEqualTo(1024 * MIB);
        assertThat(MemoryPlan.of(1, 4096 * MIB, 100_000).heapBytes()).isBetween(1800 * MIB, 2048 * MIB);
    }

    @Test
    void manyBinsLeaveTheCacheOfAnyWorkerOverAThirdOfItsRoom() {
        for (long total = 300 * MIB; total < 8192 * MIB; total += 10 * MIB) {
            assertThat(MemoryPlan.of(1, total, 131_072).cacheBytes())
                    .isGreaterThan(MemoryPlan.of(1, total, 1).cacheBytes() / 3);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "100, 2", "1024, 1", "4608, 8"})
    void theBuffersOfAllWritersTakeAtMostHalfOfTheHeap(long heapMib, int threads) {
        MemoryPlan plan = new MemoryPlan(threads, 3 * heapMib * MIB, heapMib * MIB, heapMib * MIB);
        long each = plan.agendaBytes() + plan.heldBytes() + plan.backlogBytes() + plan.fetchBytes();
        assertThat(threads * each).isBetween(heapMib * MIB / 4, heapMib * MIB / 2);
        assertThat(LongStream.of(plan.agendaBytes(), plan.heldBytes(), plan.backlogBytes(), plan.fetchBytes()))
                .allSatisfy(bytes -> assertThat(bytes).isBetween(2 * MIB, heapMib * MIB / threads / 5));
    }

    @ParameterizedTest
    @CsvSource({"100, 8", "1024, 32"})
    void aWritersAgendasGetMoreOfALargerHeap(long heapMib, long leastMib) {
        MemoryPlan plan = new MemoryPlan(1, 3 * heapMib * MIB, heapMib * MIB, heapMib * MIB);
        assertThat((long) plan.agendaBytes()).isGreaterThanOrEqualTo(leastMib * MIB);
    }
}
