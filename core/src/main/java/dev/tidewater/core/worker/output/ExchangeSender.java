package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.Relayed;
import dev.tidewater.core.model.LaneId;

/// Sends one lane's records to one exchange: through the [Relay] while they are few, and otherwise straight to the log.
final class ExchangeSender {
    /// Records that have outrun the relay go straight for so long, and leave its allowance to other channels.
    private static final long BUSY_MS = 250;

    private final LaneId from;
    private final int exchange;
    private final Appender[] appenders;
    /// For each of those, its count after the last record that went straight there.
    private final long[] straight;

    private long busyUntilMs = Long.MIN_VALUE;

    /// @param appenders one for each lane of the exchange
    ExchangeSender(LaneId from, int exchange, Appender[] appenders) {
        this.from = from;
        this.exchange = exchange;
        this.appenders = appenders;
        this.straight = new long[appenders.length];
    }

    /// Returns whether the relay has taken the record.
    boolean offerTo(Relay relay, int lane, int rollback, Slice key, Slice value, Slice position) {
        if (relay.nowMs() < busyUntilMs || key.length() <= 0) {
            return false;
        }
        if (!relay.admits(key.length() + value.length() + position.length())) {
            busyUntilMs = relay.nowMs() + BUSY_MS;
            return false;
        }
        LaneId to = new LaneId(exchange, lane);
        relay.add(appenders[lane], new Relayed.Copy(from, to, rollback, key, value, position));
        return true;
    }

    void append(int lane, Slice key, Slice value, Header... headers) {
        appenders[lane].append(key, value, headers);
        straight[lane] = appenders[lane].appended();
    }

    /// Stands behind the records that went straight to the log.
    AckBarrier straightBarrier() {
        return new AckBarrier(appenders, lane -> straight[lane]);
    }
}
