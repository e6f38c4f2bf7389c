package dev.tidewater.tools.verify;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.InputId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/// What the parts of one check share.
///
/// @param versions gives the job's later versions' operators
/// @param starts for the source lanes that do not start empty
/// @param saved the savepoint that the check starts from, if any
/// @param accepted the losses after which the job went back to a restore point
/// @param undone the incarnations of the layouts that have been undone, none of whose output stands
/// @param stoppedMs the time of the final savepoint at which the job has stopped, or [Long#MAX_VALUE]
/// @param rollbacks those of the lanes that have been asked about
/// @param firstDecisions the inputs that each lane had rejected by a decision when its reference began
/// @param ends not yet known while the check follows a running job
/// @param newestVersion the highest number that the first pass has met in a source
/// @param tables empty unless the job has shared tables and the check has begun
record Scope(
        Layout layout,
        Function<JobVersion, Graph> versions,
        LaneErasures erasures,
        Logs logs,
        Notes notes,
        Spool spool,
        Duration patience,
        Map<LaneId, LaneStart> starts,
        AtomicReference<Optional<SavedStart>> saved,
        List<Logbook.Accepted> accepted,
        Set<Integer> undone,
        AtomicLong stoppedMs,
        AtomicReference<Compaction> compaction,
        Map<LaneId, Rollbacks> rollbacks,
        Map<LaneId, Set<InputId>> firstDecisions,
        CompletableFuture<Ends> ends,
        AtomicInteger newestVersion,
        AtomicReference<Optional<RecordedTables>> tables,
        Verdict.Builder verdict) {
    Graph graphOf(JobVersion version) {
        return versions.apply(version).under(version.rulesIn(layout.spec()));
    }

    Rollbacks rollbacksOf(LaneId lane) {
        return accepted.isEmpty()
                ? Rollbacks.NONE
                : rollbacks.computeIfAbsent(
                        lane,
                        _ -> new Rollbacks(
                                new Ledgers(layout, logs).history(lane).ledger().rewinds(), accepted));
    }

    /// Where the check starts in an input lane.
    long start(LaneId lane) {
        LaneStart start = starts.get(lane);
        return start != null
                ? start.offset()
                : layout.spec().startOffset(layout.stage(lane.stage()).partition(lane.index()));
    }

    /// The offset of the last record of a partition whose copy a lane had before the check's start.
    long lastCopied(LaneId lane, Partition from) {
        return logs instanceof SplicedLogs spliced ? spliced.lastCopied(lane, from.index()) : -1;
    }

    /// The later versions that a resized or restored job's lane has had from its start.
    List<JobVersion> firstVersions(LaneId lane) {
        return new LaneLedger(layout, lane).origin().versions();
    }

    /// Where the check stops in a partition, or [Long#MAX_VALUE] while that is not known.
    long end(Partition partition) {
        return ends.isDone() ? ends.join().of(partition) : Long.MAX_VALUE;
    }
}
