package dev.tidewater.node.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.job.JobCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoriesTest {
    private final Layout layout = new Layout(
            JobCode.load(Config.empty().with(Map.of("job", "fleet"))).graph(Map.of()),
            new JobSpec(2, 100, 1, 4, "secret", Map.of()));

    @Test
    void aHistoryThatHasNoRoomIsRefusedAndCanBeHadInParts() {
        assertThatThrownBy(() -> tenures((_, _) -> true)).hasMessageContainingAll("over 60 tenures", "--bins");

        assertThat(tenures((stage, bin) -> stage == 0 && bin >= 48 && bin < 52))
                .extracting(History.Span::bin)
                .containsExactly(48, 49, 50, 51);
    }

    /// Each bin has had one owner.
    private List<History.Span> tenures(Histories.Choice choice) {
        return Histories.tenures(layout, choice, 60, lane -> (_, records) -> {
            BinSet all = BinSet.range(0, layout.stage(lane.stage()).binsPerLane());
            Tenure first = new Tenure(1, new Writer(1, "w0", 0), Tenure.AT_ONCE);
            records.accept(new LedgerRecord.Term(1), 0);
            records.accept(new LedgerRecord.Assign(1, all, first, null), 1);
        });
    }
}
