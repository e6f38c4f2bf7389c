package dev.tidewater.core.worker.tenure;

import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.worker.Echo;
import dev.tidewater.core.worker.WorkerRig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenuresTest {
    private static final int BINS = 256;

    private final WorkerRig rig = new WorkerRig(new Echo(), SELF, new MemoryLog.Topics(), Formats.NEWEST, BINS);

    @Test
    void tenuresStartWithinAFewCyclesAlthoughEventsFillTheThread() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BinSet.range(1, BINS), SELF));
        rig.append(1, 1);
        rig.pass(100);

        rig.record(new LedgerRecord.Assign(1, BinSet.range(1, BINS), new Tenure(2, SELF, Tenure.AT_ONCE), null));
        rig.append(2, 20_000);
        IntStream.range(0, 20).forEach(_ -> rig.worker.doWork());

        List<String> sent = rig.values("out");
        assertThat(sent).hasSizeBetween(5_000, 15_000);
        assertThat(sent.stream().filter(value -> value.startsWith("2/")).mapToInt(TenuresTest::keyOf))
                .as("no event's output is still held")
                .allMatch(key -> key < sent.size());
    }

    private static int keyOf(String value) {
        return Integer.parseInt(value.substring(2));
    }
}
