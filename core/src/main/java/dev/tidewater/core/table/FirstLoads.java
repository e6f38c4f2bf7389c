package dev.tidewater.core.table;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Passes each table's [FirstLoad], by topic, between a leader and its [Sequencer] during one term. The leader stores
/// them before they take effect, so that they outlive a loss of the whole table log.
public final class FirstLoads {
    private volatile @Nullable Map<String, FirstLoad> stored;
    private volatile Map<String, FirstLoad> made = Map.of();
    private volatile boolean hasHadLog;

    /// Hears what the store holds.
    public void onStored(Map<String, FirstLoad> durable) {
        stored = durable;
    }

    /// Hears that the table log has held records, which has to come before [#onStored].
    public void onLogSeen() {
        hasHadLog = true;
    }

    /// Whether an empty table log has been lost, and is not just new.
    public boolean hasHadLog() {
        return hasHadLog;
    }

    /// Those that the leader is to store, unless it has.
    public Map<String, FirstLoad> made() {
        return made;
    }

    /// Null until the store has been read.
    @Nullable
    Map<String, FirstLoad> stored() {
        return stored;
    }

    /// Asks for these to be stored, and returns whether they may take effect.
    boolean submit(Map<String, FirstLoad> loads) {
        made = loads;
        Map<String, FirstLoad> durable = stored;
        return durable != null && durable.entrySet().containsAll(loads.entrySet());
    }
}
