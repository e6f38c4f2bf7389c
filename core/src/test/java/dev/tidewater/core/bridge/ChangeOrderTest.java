package dev.tidewater.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.JobSpec;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeOrderTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long UPGRADED_MS = 100 * HOUR_MS;

    private final JobSpec spec = new JobSpec(1, 1, 1, 1, "secret", Map.of());
    private final ChangeOrder order = new ChangeOrder(Map.of());
    private long offset;

    private long overtakesToMs(long copyMs) {
        return order.place(spec, 0, offset++, copyMs).overtakesToMs();
    }

    @Test
    void inANewJobAChangeInOrderOvertakesNothing() {
        assertThat(overtakesToMs(1_000)).isZero();
        assertThat(overtakesToMs(2_000)).isEqualTo(1_000);
    }

    @Test
    void forAnHourAfterAnUpgradeEachChangeOutwaitsTheOldOnesUntilATimeOfItsOwn() {
        order.onPlacedFrom(UPGRADED_MS);

        assertThat(overtakesToMs(UPGRADED_MS - 5)).isEqualTo(UPGRADED_MS + HOUR_MS);
        assertThat(overtakesToMs(UPGRADED_MS + 1)).isEqualTo(UPGRADED_MS + HOUR_MS + 1);
        assertThat(overtakesToMs(UPGRADED_MS + HOUR_MS)).isEqualTo(UPGRADED_MS + 2 * HOUR_MS);
        assertThat(overtakesToMs(UPGRADED_MS + HOUR_MS + 1)).isEqualTo(UPGRADED_MS + HOUR_MS);
    }
}
