package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;

/// Short ways to write the records of a lane with four bins.
final class Script {
    static final Layout LAYOUT = Fixtures.layout(1, 4, 0);
    static final LaneId LANE = new LaneId(0, 0);
    static final BinSet BIN = BinSet.of(0);
    static final Writer A = new Writer(1, "a", 0);
    static final Writer B = new Writer(2, "b", 0);
    static final Writer C = new Writer(3, "c", 0);

    private Script() {}

    static Assign assign(int generation, Writer writer) {
        return new Assign(1, BIN, new Tenure(generation, writer, Tenure.AT_ONCE), null);
    }

    static Released released(int generation, long agreedMs, long timeMs) {
        return new Released(generation, BIN, agreedMs, List.of(cut(timeMs)));
    }

    static Scanned scanned(int generation, long timeMs) {
        return new Scanned(generation, BIN, List.of(cut(timeMs)), true);
    }

    static Evicted evicted(Writer writer) {
        return new Evicted(1, writer.id(), "silent");
    }

    static Fenced fenced(Writer writer) {
        return new Fenced(writer.id(), List.of(9L));
    }

    /// At an offset of ten times its sequence number.
    static Published published(Writer writer, long sequence, int generation, CheckpointId base) {
        return new Published(
                new Checkpoint(new CheckpointId(writer.id(), sequence), 10 * sequence, 0, List.of(0L), List.of()),
                List.of(new LedgerRecord.Part(BIN, generation, base)));
    }

    /// Its first ordinal equals its time.
    static Cut cut(long timeMs) {
        return new Cut(timeMs, List.of(timeMs, 0L), List.of(0, 0));
    }
}
