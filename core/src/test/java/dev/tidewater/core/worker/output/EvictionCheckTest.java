package dev.tidewater.core.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.DeposedLog;
import org.junit.jupiter.api.Test;

class EvictionCheckTest {
    @Test
    void theEndOfADeposedLeadersLedgerConfirmsNothing() {
        EvictionCheck check = new EvictionCheck(DeposedLog.create(), DeposedLog.PARTITION);
        var answer = check.ask();
        check.onRead(1);
        assertThat(answer).isNotDone();
        check.onRead(3);
        assertThat(answer).isCompleted();
    }
}
