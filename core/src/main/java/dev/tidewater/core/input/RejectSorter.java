package dev.tidewater.core.input;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Tells which rejects are whole events of a source or a bridge, and where those go.
///
/// @param layout that of the job's newest version
/// @param firstIncarnation rejects of an earlier one are those of the job that a restore has replaced
/// @param lossMs when a loss in Kafka was last accepted, or 0
/// @param formerLanes see [dev.tidewater.core.coordinator.view.StatusView.PointsView]
public record RejectSorter(
        Layout layout,
        int firstIncarnation,
        long lossMs,
        @Nullable Integer formerLanes) {
    public static final String BEFORE_LOSS =
            "their input is from before a loss in Kafka was accepted, and they may no longer stand";

    private static final String IN_ADDED_LANE =
            "they belong in a bridge's lane that a resize has added, and would be dropped if a loss undid that resize."
                    + " Give the command again once `input-retention` has passed since the resize";

    /// Reasons are output, so their texts do not change.
    private static final String FOREIGN_COPY = "the record is the copy of a misplaced event, made for another job";

    /// The topic that the job's code names for a reject's stage, or null unless that reads one.
    @Nullable
    public String inputOf(OutputPosition position) {
        Node.Source source = sourceOf(position);
        return source == null ? null : Objects.requireNonNullElse(source.bridgedTopic(), source.topic());
    }

    private Node.@Nullable Source sourceOf(OutputPosition position) {
        Graph graph = layout.graph();
        return position.stage() < layout.stages().size()
                        && graph.rootOfStage(position.stage()) instanceof Node.Source source
                        && graph.declaredNodes().contains(source)
                ? source
                : null;
    }

    /// Why it cannot be sent again, or null.
    @Nullable
    public String obstacleTo(LogRecord reject, OutputPosition position, String reason) {
        if (Math.max(position.incarnation(), 1) < firstIncarnation) {
            return "they are from before the job was restored";
        }
        // The replay after a loss makes rejects again, and the records that were sent for them may have survived.
        if (Math.min(reject.timestampMs(), position.timeMs()) <= lossMs) {
            return BEFORE_LOSS;
        }
        Node.Source source = sourceOf(position);
        if (source == null) {
            return "they are of a later stage, or of a source that the job no longer reads";
        }
        if (source.bridging().isTable()) {
            return "they are changes to a table, and might replace newer rows";
        }
        if (reject.key().length() <= 0 || reject.value().isNull()) {
            return "they have no key or no value, as timers and windows have none";
        }
        if ((long) reject.key().length() + reject.value().length() >= Graph.MAX_RECORD_BYTES) {
            return "they are too large";
        }
        if (reason.startsWith(FOREIGN_COPY)) {
            return "they are another job's copies";
        }
        if (Envelope.isRead(layout.graph(), source.id())) {
            return "the job reads their headers and timestamps, which rejects lack";
        }
        return source.bridgedTopic() != null && mayBeUndone(laneOf(reject, position)) ? IN_ADDED_LANE : null;
    }

    /// A bridge makes its copies again in the former lanes, but nobody would move a record that is no copy there.
    private boolean mayBeUndone(Partition lane) {
        if (formerLanes == null) {
            return layout.spec().resizing() != null && lane.index() > 0;
        }
        return formerLanes > 0 && lane.index() >= formerLanes;
    }

    /// Where a producer with Java's partitioner would put it. For a bridge, that is among its copies.
    public Partition laneOf(LogRecord reject, OutputPosition position) {
        Stage stage = layout.stage(position.stage());
        return stage.partition((reject.keyHash() & Integer.MAX_VALUE) % stage.partitions());
    }
}
