package dev.tidewater.core.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.bridge.FormerRejects;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;

/// Knows the records of a source's lane that an earlier job has dealt with, although they lie beyond its savepoint.
/// They are its copies of misplaced records, which this job makes again, and what it rejected while reading ahead.
public final class FormerRecords {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private record Former(Signer signer, int stage) {}

    private final FormerRejects rejects;
    private final Splice splice;
    private final Former[] formers;

    /// For a lane that has lost nothing.
    public FormerRecords(Layout layout, LaneId lane) {
        this(layout, lane, Reuse.NONE);
    }

    FormerRecords(Layout layout, LaneId lane, Reuse reuse) {
        Stage stage = layout.stage(lane.stage());
        this.rejects = new FormerRejects(layout, stage, reuse);
        this.splice = new Splice(layout, lane);
        this.formers = layout.spec().inheritance().formers().stream()
                .filter(former -> former.topic().equals(stage.topic()))
                .map(former -> new Former(new Signer(former.secret(), former.signedLanes()), former.stage()))
                .toArray(Former[]::new);
    }

    boolean isEmpty() {
        return formers.length == 0;
    }

    /// A record is judged by the partition in which it lies. Before an added lane's splice, that is another lane's.
    public boolean contains(LogRecord record) {
        if (formers.length == 0) {
            return false;
        }
        int index = splice.laneAt(record.offset()).index();
        for (Former former : formers) {
            if (isCopy(former, index, record)) {
                return true;
            }
        }
        return rejects.contains(index, record);
    }

    private static boolean isCopy(Former former, int index, LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        return header != null
                && Origin.read(header, former.signer(), new LaneId(former.stage(), index), record.key(), record.value())
                        != null;
    }
}
