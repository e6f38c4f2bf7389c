package dev.tidewater.core.worker;

import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.List;
import java.util.function.BooleanSupplier;

/// How long a lane keeps the thread. Usually that is one slice, so that no event waits for long.
///
/// While all of a writer's input is behind, cost is what counts, and each lane takes many slices in a row. All that
/// happens once in a duty cycle becomes that much rarer, and appends that much larger, which spares the brokers too.
final class Stride {
    /// A duty cycle stays far shorter than a heartbeat, however slow the job's code is.
    static final long CYCLE_NS = 30_000_000;

    /// They give about as much output as one batch takes.
    static final int MOST_SLICES = 24;

    /// Each frontier report costs the leader an append to every lane of an exchange.
    static final long REPORT_MS = 200;

    private final Clock clock;
    private long laneNs;
    private long reportedMs = Long.MIN_VALUE / 2;

    Stride(Clock clock) {
        this.clock = clock;
    }

    /// How many cursors send output from a backlog, or 0 if any sends fresh output, which somebody may be waiting for.
    static int backlogs(List<LaneWorker> lanes) {
        int count = 0;
        for (LaneWorker lane : lanes) {
            for (Cursor cursor : lane.cursors.all()) {
                if (lane.stage.kind() != Stage.Kind.EXCHANGE
                        && !cursor.sending().isEmpty()) {
                    if (!cursor.isBehind()) {
                        return 0;
                    }
                    count++;
                }
            }
        }
        return count;
    }

    void beginCycle(int backlogs) {
        laneNs = backlogs == 0 ? 0 : CYCLE_NS / backlogs;
    }

    /// Gives a lane any further slices that it is due after its first, for as long as they find work.
    void extend(BooleanSupplier slice) {
        if (laneNs > 0) {
            long untilNs = clock.nowNs() + laneNs;
            int slices = 1;
            while (slices < MOST_SLICES && clock.nowNs() < untilNs && slice.getAsBoolean()) {
                slices++;
            }
        }
    }

    /// Whether this cycle is to report frontiers.
    boolean reports(long nowMs) {
        boolean isDue = laneNs == 0 || nowMs - reportedMs >= REPORT_MS;
        reportedMs = isDue ? nowMs : reportedMs;
        return isDue;
    }
}
