package dev.tidewater.kafka;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.base.Moment;
import dev.tidewater.core.log.Lease;
import java.io.IOException;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.network.TransferableChannel;

/// A request that is not finished after a pause. A large one leaves in parts, and a writer that sleeps between two of
/// them must not complete it on waking.
final class UnbrokenSend implements Send {
    private final Send request;
    private final Clock clock;
    private Moment last;

    UnbrokenSend(Send request, Clock clock) {
        this.request = request;
        this.clock = clock;
        this.last = Moment.of(clock);
    }

    @Override
    public long writeTo(TransferableChannel channel) throws IOException {
        Moment now = Moment.of(clock);
        if (last.untilMs(now) >= Lease.TERM_MS) {
            throw new IOException("a request was held up for " + last.untilMs(now) + " ms while it was being sent");
        }
        last = now;
        return request.writeTo(channel);
    }

    @Override
    public boolean completed() {
        return request.completed();
    }

    @Override
    public long size() {
        return request.size();
    }
}
