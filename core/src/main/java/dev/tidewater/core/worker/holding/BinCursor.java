package dev.tidewater.core.worker.holding;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.SourceOrder;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A cursor, as one of its bins sees it: how far it has come, and what may be asked of it for that bin's sake.
public interface BinCursor {
    /// The offset of the first record that its bins have not applied in full.
    long position();

    /// The lane's, after the records before the position.
    SourceOrder order();

    /// The lane's time at the position.
    long timeMs();

    /// The first time of which its bins have applied nothing.
    long untouchedMs();

    /// The time of its bins' first timer or waiting record, or [Long#MAX_VALUE].
    long nextDueMs();

    /// The versions after the first that are in force at its time, or have been announced for a later one.
    List<JobVersion> versions();

    /// Whether its bins reflect exactly the records before the position, with no timer left over.
    boolean isSettled();

    /// Whether it has read all that the lane holds.
    boolean isAtEnd();

    /// Whether it stands at the time of a final savepoint, which for its bins is the lane's end.
    boolean hasStopped();

    /// Whether events are passing timers that are due.
    boolean isDeferring();

    /// Why the lane cannot be read from here, or null.
    @Nullable
    String gap();

    /// Has the events of its next slice pass timers that are due, as fresh ones do.
    void letEventsPass();

    /// Ends its pacing, since output waits for it or it has only to keep up with the lane.
    void makePrompt();

    /// Has its next slice end after the present record. If it went straight on to wait at the next, as in a run of bad
    /// records, no checkpoint would ever find it settled.
    void settleSoon();

    /// Works off some of one bin's due timers before the others', and returns whether it has none left.
    boolean applyDueFirst(Holding holding, int items);

    void ownershipChanged(Holding holding);

    void remove(Holding holding);

    Collection<Holding> members();

    /// Whether any event may be in an agenda.
    boolean keepsEvents();
}
