package dev.tidewater.core.worker;

import dev.tidewater.core.model.Stage;
import java.util.List;

/// How long a lane keeps the thread. Usually that is one slice, so that no event waits for long.
///
/// While all of a writer's input is old, a few milliseconds more are nothing, and cost is what counts. Each lane then
/// takes many slices in a row. Everything that happens once in a duty cycle becomes that much rarer: appends and
/// their requests, frontier reports, and the coordinator's work on those.
final class Stride {
    static final long BEHIND_MS = 1_000;

    /// A duty cycle stays far shorter than a heartbeat, however slow the job's code is.
    static final long CYCLE_NS = 30_000_000;

    /// About as much output as one batch takes.
    static final int MOST_SLICES = 24;

    private final Host host;
    private long laneNs;

    Stride(Host host) {
        this.host = host;
    }

    /// Begins a duty cycle. One cursor whose output anyone may be waiting for keeps all strides short.
    void plan(List<LaneWorker> lanes) {
        laneNs = 0;
        int behind = 0;
        for (LaneWorker lane : lanes) {
            for (Cursor cursor : lane.cursors.all()) {
                if (lane.stage.kind() != Stage.Kind.EXCHANGE
                        && !cursor.sending().isEmpty()) {
                    if (cursor.isAtEnd() || host.clock().wallMs() - cursor.timeMs() < BEHIND_MS) {
                        return;
                    }
                    behind++;
                }
            }
        }
        laneNs = behind == 0 ? 0 : CYCLE_NS / behind;
    }

    /// Gives a lane its turn, and returns whether it did anything.
    boolean run(LaneWorker lane, long nowMs) {
        boolean worked = lane.doWork(nowMs);
        if (worked && laneNs > 0 && !lane.isEvicted()) {
            long untilNs = host.clock().nowNs() + laneNs;
            for (int slices = 1; slices < MOST_SLICES && host.clock().nowNs() < untilNs; slices++) {
                host.state().doWork();
                if (!lane.cursors.advance()) {
                    break;
                }
            }
        }
        return worked;
    }
}
