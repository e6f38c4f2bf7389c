package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPlanTest {
    private static final long MIB = 1 << 20;

    @Test
    void theCacheGivesWayToTheRestOfTheProcessDownToHalf() {
        MemoryPlan plan = new MemoryPlan(1, 4096 * MIB, 1024 * MIB, 2750 * MIB);
        assertThat(plan.cacheBytesBeside(1100 * MIB)).isEqualTo(2750 * MIB);
        assertThat(plan.cacheBytesBeside(1500 * MIB) + 1500 * MIB).isBetween(3800 * MIB, 4000 * MIB);
        assertThat(plan.cacheBytesBeside(4000 * MIB)).isEqualTo(1375 * MIB);
    }
}
