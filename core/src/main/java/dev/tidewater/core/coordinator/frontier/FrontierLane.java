package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.message.Relayed;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.RelayHeader;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.core.wire.Signer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/// Appends the [Aggregator]'s frontiers to one lane, each behind the [Relayed] records that it has been given.
///
/// Those wait for the next frontier. They are of no use before it, and would make it queue behind their batch.
final class FrontierLane {
    /// Unacknowledged frontiers, beyond which only the latest is worth sending.
    private static final int MOST_UNACKNOWLEDGED = 16;
    /// More records than this do not wait for a frontier that stands still.
    private static final int MOST_HELD = 256;
    /// With more unacknowledged, it refuses records, and their writers' own appends have to do.
    private static final long MOST_BACKLOG_BYTES = 1 << 20;

    private final LaneId id;
    private final Appender appender;
    private final Signer signer;
    private final List<Relayed.Copy> held = new ArrayList<>();
    /// The appender's count after each frontier that may be unacknowledged.
    private final Queue<Long> frontiers = new ArrayDeque<>();

    private Header term = RelayHeader.of(0);
    private long appendedBeforeForgetting;

    FrontierLane(LaneId id, Appender appender, Signer signer) {
        this.id = id;
        this.appender = appender;
        this.signer = signer;
    }

    /// Returns whether it has taken the record.
    boolean relay(Relayed.Copy copy) {
        return appender.backlogBytes() <= MOST_BACKLOG_BYTES && held.add(copy);
    }

    /// Another leader may have had the senders of what it holds fenced.
    void beginTerm(long newTerm) {
        held.clear();
        term = RelayHeader.of(newTerm);
    }

    void append(Control frontier, int rollback) {
        appendHeld();
        frontier.appendTo(appender, signer, id, rollback);
        frontiers.add(appender.appended());
    }

    /// Returns whether it has appended records, since it held too many.
    boolean makeRoom() {
        boolean isFull = held.size() > MOST_HELD;
        if (isFull) {
            appendHeld();
        }
        return isFull;
    }

    private void appendHeld() {
        held.forEach(copy -> copy.appendTo(appender, RollbackHeader.with(copy.rollback(), term)));
        held.clear();
    }

    boolean isBusy() {
        while (!frontiers.isEmpty() && frontiers.element() <= appender.acknowledged()) {
            frontiers.remove();
        }
        return frontiers.size() >= MOST_UNACKNOWLEDGED;
    }

    /// Has [#hasForgotten] wait for all that it has been given so far.
    void forget() {
        appendHeld();
        appendedBeforeForgetting = appender.appended();
    }

    boolean hasForgotten() {
        return appender.acknowledged() >= appendedBeforeForgetting;
    }
}
