package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchesTest {
    private static final LedgerRecord SEARCHED = new LedgerRecord.Searched(0, new Offsets(1, 5_000));

    private final LaneLedger ledger = new LaneLedger(Script.LAYOUT, Script.LANE);

    @Test
    void aSearchOutlastsASummary() {
        ledger.apply(SEARCHED);
        LaneLedger late = new LaneLedger(Script.LAYOUT, Script.LANE);
        late.load(Json.read(Json.write(ledger.snapshot()), LaneLedger.Snapshot.class));

        assertThat(late.searches().endOf(7)).isEqualTo(5_000);
        assertThat(late.searches().endOf(0)).isNegative();
    }

    @Test
    void noneFromBeforeAnAcceptanceCountsSinceItsOffsetsMayHoldOtherRecords() {
        ledger.apply(new LedgerRecord.Term(1));
        ledger.apply(SEARCHED);
        Footing footing = ledger.footing().rolledBack(1, null, List.of(), 0, null, List.of(), null, null, null, null);
        ledger.apply(new LedgerRecord.Resumed(1, footing, List.of(0L), List.of(), null));
        ledger.apply(SEARCHED);

        assertThat(ledger.searches()).isEqualTo(Searches.NONE);
    }
}
