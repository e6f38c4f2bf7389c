package dev.tidewater.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableFoldTest {
    private final TableFold fold = new TableFold(List.of());
    private long end;

    private static TableUpdate updateTo(long untilMs, int valueBytes) {
        Rows rows = Rows.NONE.with(List.of(new Row(new byte[] {1}, new byte[valueBytes])));
        TableState state = new TableState(untilMs, Map.of("t", rows), Map.of("t", new TableProgress(List.of(), null)));
        return TableUpdate.whole(TableUpdate.Made.TIMELESS, 0, state);
    }

    private void land(List<byte[]> records) {
        records.forEach(record -> fold.accept(end++, Slice.of(record)));
    }

    @Test
    void ofTwoLeadersThatHaveReadAsFarOnlyTheFirstCounts() {
        land(updateTo(1_000, 1).recordsAt(0));
        land(updateTo(2_000, 2).recordsAt(0));

        assertThat(fold.state().untilMs()).isEqualTo(1_000);
    }

    @Test
    void anUpdateInPartsCountsOnlyIfNothingComesBetween() {
        List<byte[]> parts = updateTo(5_000, 600_000).recordsAt(0);
        land(parts.subList(0, 2));
        land(updateTo(1_000, 600_000).recordsAt(2));
        land(parts.subList(2, 3));

        assertThat(fold.state().untilMs()).isEqualTo(1_000);
        assertThat(fold.wholeOffset()).isEqualTo(2);
    }

    @Test
    void thePartsOfTwoLeadersDoNotMakeOneUpdate() {
        land(updateTo(1_000, 300_000).recordsAt(0).subList(0, 1));
        land(updateTo(2_000, 300_001).recordsAt(0).subList(1, 2));

        assertThat(fold.state()).isEqualTo(TableState.NONE);
    }
}
