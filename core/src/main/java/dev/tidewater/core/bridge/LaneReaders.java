package dev.tidewater.core.bridge;

import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Signer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Opens a lane's input as its bins are to see it.
public final class LaneReaders {
    /// The bin of a bridge only says who runs the [Ferry].
    private record Empty(long position) implements LogReader {
        @Override
        public @Nullable LogRecord peek() {
            return null;
        }

        @Override
        public void advance() {
            throw new IllegalStateException("there is no record to pass");
        }

        @Override
        public boolean atEnd() {
            return true;
        }

        @Override
        public void preview(int limit, Consumer<LogRecord> visitor) {}

        @Override
        public void close() {}
    }

    private LaneReaders() {}

    public static LogReader open(
            Log log, Layout layout, Signer signer, LaneId lane, Rewinds rewinds, long offset, @Nullable Landmark seen) {
        Stage stage = layout.stage(lane.stage());
        Partition partition = stage.partition(lane.index());
        if (stage.kind() == Stage.Kind.BRIDGE) {
            return new Empty(offset);
        }
        LogReader records = log.read(partition, offset, Log.Isolation.COMMITTED, seen);
        return layout.hasSourceTime(stage)
                ? new SourceTimeReader(
                        records, signer, lane, Math.min(layout.sourceTimeFrom(lane), rewinds.remadeForKeptFrom()))
                : records;
    }
}
