package dev.tidewater.tools.verify;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.BridgeTime.OwnTimestamps;
import dev.tidewater.core.bridge.TableStamps;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/// Judges the times of a bridge's copies by their originals, by the job's declarations and by the brokers' clock.
final class BridgedTimes {
    private final Stage home;
    /// Those of all versions that the lane has announced, since a bridge changes over by the clock.
    private final Set<BridgeTime> declared = new HashSet<>();

    private final Set<Long> delaysMs = new HashSet<>();
    private boolean isTable;
    private boolean hasDeclaredVersion;
    private boolean hasUndeclaredVersion;
    private long latestMs;

    BridgedTimes(Stage home) {
        this.home = home;
    }

    /// Takes in the broker's timestamp of the lane's next record.
    void onRecord(long stampMs) {
        latestMs = Math.max(latestMs, stampMs);
    }

    void onVersion(Graph graph) {
        Bridging bridging = ((Node.Source) graph.rootOfStage(home.index())).bridging();
        isTable = bridging.isTable();
        declared.add(bridging.time());
        delaysMs.add(bridging.delayMs());
        hasDeclaredVersion |= bridging.declaredTime() != null;
        hasUndeclaredVersion |= bridging.declaredTime() == null;
    }

    boolean isTable() {
        return isTable;
    }

    /// Whether a declaration allows what becomes of a copy. One that is late must have taken more than the lateness,
    /// unless the declaration has changed, or the broker's clock has gone back and so tells nothing.
    ///
    /// @param laneMs the time that its lane had reached
    /// @param copiedMs the broker's timestamp of the copy, before which the original had arrived
    boolean allows(Origin copy, long laneMs, long copiedMs) {
        return declared.stream().anyMatch(time -> switch (time) {
            case BridgeTime.Arrival _ -> !copy.hasOwnTime();
            case OwnTimestamps(var lateness, var late) ->
                copy.hasOwnTime()
                        && copy.isRejectedIfLate() == (late == BridgeTime.Late.REJECT)
                        && (copy.timeMs() > laneMs
                                || declared.size() > 1
                                || delaysMs.size() > 1
                                || copiedMs < latestMs
                                || copiedMs + Log.SKEW_MS + Collections.max(delaysMs) - copy.timeMs()
                                        > lateness.toMillis());
        });
    }

    /// Whether a copy that is to count at its own time has the right one. Nothing records where a bridge changed over
    /// to its first declaration, so either rule will do in a job that has had both.
    ///
    /// @param laneStampMs the largest of its lane's timestamps so far
    boolean isDatedRightly(
            AppendOrderCheck.Copy copy,
            Notes.Stray original,
            long laneStampMs,
            AppendOrderCheck order,
            TableStamps stamps) {
        boolean hasOwnTime = delaysMs.stream()
                .anyMatch(delayMs ->
                        matches(copy.timeMs(), stamps.of(original.offset(), original.timeMs(), delayMs), laneStampMs));
        if (isTable && original.highestMs() != 0) {
            return hasOwnTime || order.allows(copy, original);
        }
        if (!hasUndeclaredVersion || original.highestMs() == 0 || (hasDeclaredVersion && hasOwnTime)) {
            return hasOwnTime;
        }
        return (hasOwnTime || copy.timeMs() != original.timeMs()) && order.allows(copy, original);
    }

    /// Whether a copy that is to count at its own time has the one that its original's timestamp gives.
    private static boolean matches(long givenMs, long stampMs, long copiedMs) {
        long aheadMs = stampMs - copiedMs;
        long mostMs = OwnTimestamps.MOST_AHEAD.toMillis();
        // The bridge judged it some time before the copy was stamped.
        return givenMs == 0
                ? stampMs <= SourceOrder.FIRST_MS || aheadMs > mostMs / 2
                : givenMs == stampMs && aheadMs <= mostMs + Log.SKEW_MS;
    }
}
