package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavingTest {
    private static boolean isHindered(Saving saving, BinSet failed) {
        return saving.isHinderedBy(new LedgerRecord.Unsaved(1, failed, "the checkpoint is gone", true));
    }

    @Test
    void aFailedExportCountsOnlyUntilAnotherOwnerHasExportedOneOfItsBins() {
        BinSet all = BinSet.range(0, 3);
        Saving saved = Saving.begin(new SaveOrder(1, 100, "place", false), all, null)
                .saved(new CheckpointId(5, 1), all, new LanePlace(0, 0, JobVersion.newestOf(List.of())), List.of());
        assertThat(isHindered(saved, BinSet.of(0, 1))).isTrue();

        Saving moved = saved.exported(new Share("a", 0, 0, BinSet.of(0), 0, 0, 0));
        assertThat(isHindered(moved, BinSet.of(0, 1))).isFalse();
        assertThat(isHindered(moved, BinSet.of(1, 2))).isTrue();
    }
}
