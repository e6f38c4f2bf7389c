package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeTime;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// The handoff and upgrade records of an exchange's lane, which are all that the second pass needs of it. They are read
/// during the first pass, since a check that follows the job would afterwards find the lane trimmed.
final class ExchangeControls {
    /// A control record, and the lane's [ExchangeTime#untouchedMs] where it lies.
    record Placed(Control control, long untouchedMs) {}

    private final Scope scope;
    private final Partition partition;
    private final Marks marks;
    private final Rollbacks rollbacks;
    private final PointTimes points;
    private final List<Placed> found = new ArrayList<>();
    private ExchangeTime time = ExchangeTime.START;
    private long position;
    private int version;

    ExchangeControls(Scope scope, LaneId lane) {
        this.scope = scope;
        this.partition = scope.layout().stage(lane.stage()).partition(lane.index());
        this.rollbacks = scope.rollbacksOf(lane);
        this.points = new PointTimes(rollbacks);
        this.version =
                scope.firstVersions(lane).stream().mapToInt(JobVersion::number).reduce(0, Math::max);
        this.marks = new Marks(scope.layout(), lane);
    }

    /// Returns at the end of the check.
    void read() {
        Patience patience = new Patience(scope.patience());
        try (Logs.Cursor cursor =
                scope.logs().open(partition, scope.layout().spec().startOffset(partition))) {
            while (cursor.position() < scope.end(partition)) {
                cursor.poll(Patience.POLL).forEach(this::onRecord);
                if (scope.ends().isDone()) {
                    patience.demand(cursor.position(), partition);
                }
            }
            position = cursor.position();
        }
    }

    /// Reads on past the end for a version that the sources have. An exchange gets it after them, and the reference
    /// would otherwise run the old one on input that the job has yet to give to the new.
    void awaitNewestVersion() {
        int wanted = scope.newestVersion().get();
        if (version < wanted) {
            Patience patience = new Patience(scope.patience());
            try (Logs.Cursor cursor = scope.logs().open(partition, position)) {
                while (version < wanted && !patience.isOver(version)) {
                    cursor.poll(Patience.POLL).forEach(this::onRecord);
                }
            }
        }
    }

    private void onRecord(ConsumerRecord<byte[], byte[]> record) {
        Control control = marks.control(record);
        if (rollbacks.passOver(record, control, null)) {
            return;
        }
        time = time.after(control);
        points.onRecord(record.offset(), time.timeMs());
        if (control instanceof Control.Upgrade upgrade) {
            version = Math.max(version, upgrade.version().number());
        }
        if (control instanceof Control.Handoff || control instanceof Control.Upgrade) {
            found.add(new Placed(control, time.untouchedMs()));
        }
    }

    PointTimes points() {
        return points;
    }

    List<Placed> found() {
        return List.copyOf(found);
    }
}
