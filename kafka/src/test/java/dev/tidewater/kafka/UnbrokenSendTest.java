package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Lease;
import java.io.IOException;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.network.TransferableChannel;
import org.junit.jupiter.api.Test;

class UnbrokenSendTest implements Clock, Send {
    private long wallMs;
    private int parts;

    @Test
    void aSlowRequestGoesOnButOneThatWasPausedDoesNot() throws IOException {
        Send send = new UnbrokenSend(this, this);
        for (int i = 0; i < 3; i++) {
            wallMs += Lease.TERM_MS - 1;
            send.writeTo(null);
        }
        wallMs += Lease.TERM_MS;
        assertThatThrownBy(() -> send.writeTo(null)).isInstanceOf(IOException.class);
        assertThat(parts).isEqualTo(3);
    }

    /// It stands still, as in a suspended machine.
    @Override
    public long nowNs() {
        return 0;
    }

    @Override
    public long wallMs() {
        return wallMs;
    }

    @Override
    public long writeTo(TransferableChannel channel) {
        parts++;
        return 1;
    }

    @Override
    public boolean completed() {
        return false;
    }

    @Override
    public long size() {
        return Long.MAX_VALUE;
    }
}
