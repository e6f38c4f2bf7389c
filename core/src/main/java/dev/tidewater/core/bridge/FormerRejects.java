package dev.tidewater.core.bridge;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Node;
import java.util.List;

/// Knows the records of a topic that an earlier job, whose source it was, rejected while reading past its savepoint.
public final class FormerRejects {
    private final Graph graph;
    private final Stage stage;
    private final Restoration.Former[] formers;

    /// The stage is the topic's source or its bridge.
    public FormerRejects(Layout layout, Stage stage, Reuse reuse) {
        this.graph = layout.graph();
        this.stage = stage;
        this.formers = reuse.cut(stage.topic(), layout.spec().inheritance()).formers().stream()
                .filter(former -> former.topic().equals(stage.topic()))
                .toArray(Restoration.Former[]::new);
    }

    public boolean contains(int partition, LogRecord record) {
        for (Restoration.Former former : formers) {
            if (wasRejected(former, partition, record)) {
                return true;
            }
        }
        return false;
    }

    private boolean wasRejected(Restoration.Former former, int index, LogRecord record) {
        List<Long> rejectedTo = former.rejectedTo();
        int lanes = rejectedTo.size();
        if (index >= lanes || Splice.inPartition(record.offset()) >= rejectedTo.get(index) || Control.isIn(record)) {
            return false;
        }
        return Copies.isUnfit(record, Graph.MAX_RECORD_BYTES)
                || Leftovers.kindOf(record, stage.partition(index), lanes).mayBeForward()
                || (!former.forwardsAnyKey()
                        && (record.keyHash() & Integer.MAX_VALUE) % lanes != index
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
