package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Writer;
import org.junit.jupiter.api.Test;

class ReusedIdTest {
    @Test
    void aProducerIdThatTwoWorkersHaveIsEvicted() {
        Rig rig = Rig.running(3, 0);
        long id = rig.writer("w1").writer.id();
        MemoryLog log = new MemoryLog(rig.topics, id, rig.clock);
        StubWriter newcomer = new StubWriter(new Writer(id, "w0", 0), rig.layout, log, rig.clock);

        rig.leader().onMessage(newcomer.step());
        rig.run(1_000);

        assertThat(rig.records(LedgerRecord.Evicted.class)).isNotEmpty().allMatch(evicted -> evicted.writer() == id);
    }
}
