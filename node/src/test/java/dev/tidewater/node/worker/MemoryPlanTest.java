package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Stage;
import java.util.List;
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

    @Test
    void agendasGetMoreHeapOnlyWhereAWriterHasRoomForEveryLanes() {
        MemoryPlan plan = new MemoryPlan(1, 4096 * MIB, 1024 * MIB, 2750 * MIB);
        assertThat(plan.agendaBytes(sourceOf(1))).isEqualTo(32 * MIB);
        assertThat(plan.agendaBytes(sourceOf(400))).isEqualTo(8 * MIB);
        assertThat(new MemoryPlan(1, 300 * MIB, 100 * MIB, 50 * MIB).agendaBytes(sourceOf(1)))
                .isEqualTo(8 * MIB);
    }

    private static List<Stage> sourceOf(int lanes) {
        return List.of(new Stage(0, Stage.Kind.SOURCE, "in", 0, lanes, 1, List.of()));
    }
}
