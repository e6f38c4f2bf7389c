package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.Retained;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// What recovery may still need of the store, the lanes and the ledgers. A janitor may delete the rest.
///
/// Any prefix of a ledger is a safe guide, so the answers hold whether or not this coordinator leads.
public final class Needs {
    private final Base base;
    private final Map<LaneId, NeededInput> input = new TreeMap<>();

    Needs(Base base) {
        this.base = base;
    }

    /// What the store must keep for a lane, or null until its ledger has been read.
    public @Nullable Retained checkpoints(LaneId lane) {
        LedgerReader reader = reader(lane);
        return reader.hasCaughtUp() ? reader.ledger().retained() : null;
    }

    /// The first offset of a lane that has to stay, or 0 until its ledger has been read.
    public long inputFrom(LaneId lane) {
        LedgerReader reader = reader(lane);
        return reader.hasCaughtUp()
                ? input.computeIfAbsent(lane, _ -> new NeededInput())
                        .firstOffset(reader.ledger(), base.clock().nowMs())
                : 0;
    }

    /// The same for every ledger. A summary stands in for the records before, unless a reader asks for their history.
    public Map<Partition, Long> ledgersFrom() {
        Map<Partition, Long> offsets = new LinkedHashMap<>();
        offsets.put(base.layout().clusterLedger(), base.ledger().summarizedTo());
        base.readers().forEach((lane, reader) -> offsets.put(base.layout().ledger(lane), reader.summarizedTo()));
        return offsets;
    }

    private LedgerReader reader(LaneId lane) {
        return requireNonNull(base.readers().get(lane));
    }
}
