package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.JobEnvironment;
import dev.tidewater.api.graph.Node;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.List;

/// Knows the records of a source's lane that an earlier job has dealt with, although they lie beyond its savepoint.
/// They are its copies of misplaced records, which this job makes again, and what it rejected while reading ahead.
public final class FormerRecords {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private record Former(Signer signer, LaneId lane, List<Long> rejectedTo) {}

    private final Graph graph;
    private final Stage stage;
    private final Former[] formers;

    public FormerRecords(Layout layout, LaneId lane) {
        this.graph = layout.graph();
        this.stage = layout.stage(lane.stage());
        this.formers = layout.spec().inheritance().formers().stream()
                .filter(former -> former.topic().equals(stage.topic()))
                .map(former -> new Former(
                        new Signer(former.secret(), former.signedLanes()),
                        new LaneId(former.stage(), lane.index()),
                        former.rejectedTo()))
                .toArray(Former[]::new);
    }

    public boolean contains(LogRecord record) {
        for (Former former : formers) {
            Slice header = record.header(ORIGIN_HEADER);
            if ((header != null
                            && Origin.read(header, former.signer(), former.lane(), record.key(), record.value())
                                    != null)
                    || wasRejected(former, record)) {
                return true;
            }
        }
        return false;
    }

    /// An offset is negative before an added lane's splice. A former job may have had a lane of that number in its
    /// annex, but never that record.
    private boolean wasRejected(Former former, LogRecord record) {
        int index = former.lane().index();
        int lanes = former.rejectedTo().size();
        if (index >= lanes
                || record.offset() < 0
                || record.offset() >= former.rejectedTo().get(index)
                || Control.isIn(record)) {
            return false;
        }
        return Copies.isUnfit(record, Graph.MAX_RECORD_BYTES)
                || Leftovers.kindOf(record, stage.partition(index), lanes).mayBeForward()
                || ((record.keyHash() & Integer.MAX_VALUE) % lanes != index
                        && !decodes(record.key().toArray()));
    }

    private boolean decodes(byte[] key) {
        Node.Source source = (Node.Source) graph.nodes().get(stage.root());
        try {
            var _ = JobEnvironment.callWith(graph.loader(), () -> Codecs.decode(source.keyCodec(), key));
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
