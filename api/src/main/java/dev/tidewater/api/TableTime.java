package dev.tidewater.api;

import dev.tidewater.internal.graph.Bridging;
import java.time.Duration;

/// When the records of a [keyed table][Flow#keyedTable] take effect.
///
/// By default a change takes effect one second after its Kafka timestamp. The table's time then runs ahead of the
/// events, and so no event waits for it. A change that takes over 250 ms to reach Kafka may take effect later.
public final class TableTime {
    private static final Duration DELAY = Duration.ofSeconds(1);
    private static final Duration LATENESS = Duration.ofMillis(250);

    private final Bridging bridging;

    private TableTime(Duration lateness, Duration delay, boolean loadsFirst) {
        BridgeTime time = BridgeTime.ownTimestamps(lateness, BridgeTime.Late.COUNT_ON_ARRIVAL);
        this.bridging = new Bridging(time, null, new Bridging.Table(delay.toMillis(), loadsFirst), null);
    }

    /// What the topic holds when the job is created counts before every event, however old. Choose this for a
    /// compacted topic, which has lost its history.
    public static TableTime loadedFirst() {
        return new TableTime(LATENESS, DELAY, true);
    }

    /// Old records count by their timestamps too, so an old event finds the row that its key had then.
    public static TableTime withHistory() {
        return new TableTime(LATENESS, DELAY, false);
    }

    /// Has each change take effect at its very timestamp. Every event then waits for `lateness`, and a little more.
    ///
    /// @param lateness how long after its timestamp a change may reach Kafka
    public TableTime withoutDelay(Duration lateness) {
        return new TableTime(lateness, Duration.ZERO, bridging.loadsFirst());
    }

    Bridging bridging() {
        return bridging;
    }
}
