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
import dev.tidewater.core.resize.Splice;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.List;

/// Knows the records of a source's lane that an earlier job has dealt with, although they lie beyond its savepoint.
/// They are its copies of misplaced records, which this job makes again, and what it rejected while reading ahead.
public final class FormerRecords {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private record Former(Signer signer, int stage, List<Long> rejectedTo) {}

    private final Graph graph;
    private final Stage stage;
    private final Splice splice;
    private final Former[] formers;

    public FormerRecords(Layout layout, LaneId lane) {
        this.graph = layout.graph();
        this.stage = layout.stage(lane.stage());
        this.splice = new Splice(layout, lane);
        this.formers = layout.spec().inheritance().formers().stream()
                .filter(former -> former.topic().equals(stage.topic()))
                .map(former -> new Former(
                        new Signer(former.secret(), former.signedLanes()), former.stage(), former.rejectedTo()))
                .toArray(Former[]::new);
    }

    /// A record is judged by the partition in which it lies. Before an added lane's splice, that is another lane's.
    public boolean contains(LogRecord record) {
        for (Former former : formers) {
            int index = splice.laneAt(record.offset()).index();
            if (isCopy(former, index, record) || wasRejected(former, index, record)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCopy(Former former, int index, LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        return header != null
                && Origin.read(header, former.signer(), new LaneId(former.stage(), index), record.key(), record.value())
                        != null;
    }

    private boolean wasRejected(Former former, int index, LogRecord record) {
        int lanes = former.rejectedTo().size();
        if (index >= lanes
                || Splice.inPartition(record.offset()) >= former.rejectedTo().get(index)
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
