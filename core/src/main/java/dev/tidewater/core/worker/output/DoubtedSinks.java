package dev.tidewater.core.worker.output;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Wraps those sinks of a lane's [Outlet] that got output before a rollback, until the replay has passed that output.
public final class DoubtedSinks implements AutoCloseable {
    private final Log log;
    private final Layout layout;
    private final LaneId lane;
    private final Outlet outlet;
    /// By channel.
    private final Map<Integer, OutputInDoubt> inDoubt = new TreeMap<>();

    public DoubtedSinks(Log log, Layout layout, LaneId lane, Outlet outlet) {
        this.log = log;
        this.layout = layout;
        this.lane = lane;
        this.outlet = outlet;
    }

    /// Takes in the lane's last rollback. It has to come before any output that follows that.
    public void heed(LaneLedger ledger) {
        Rollback rollback = ledger.rewinds().lastRollback();
        if (rollback == null || rollback.number() == outlet.rollbackNumber()) {
            return;
        }
        close();
        outlet.setRollbackNumber(rollback.number());
        Stage stage = layout.stage(lane.stage());
        for (int sink = 0; sink < rollback.doubted().size(); sink++) {
            String topic = stage.sinks(lane.index()).get(sink).topic();
            // A compacted sink gets all of it again, since a key's newest record has to be its last.
            if (rollback.doubted().get(sink).count() > 0
                    && !layout.graph().wiring().compacts(topic)) {
                OutputStart own = OutputStart.of(layout, lane, ledger, sink);
                OutputInDoubt doubt = new OutputInDoubt(
                        log, stage, lane.index(), sink, own, rollback, bin -> begunIn(ledger, bin), outlet::sendNow);
                inDoubt.put(sink, doubt);
                outlet.wrap(sink, doubt);
            }
        }
    }

    private static int begunIn(LaneLedger ledger, int bin) {
        Tenure head = ledger.status(bin).head();
        return head != null && ledger.hasCut(bin) ? head.generation() : 0;
    }

    /// Goes on comparing output with up to so many records of each sink, and returns whether it got anywhere.
    public boolean compare(int records) {
        boolean worked = false;
        if (!inDoubt.isEmpty()) {
            for (OutputInDoubt doubt : inDoubt.values()) {
                worked |= doubt.advance(records);
            }
        }
        return worked;
    }

    public boolean isEmpty() {
        return inDoubt.isEmpty();
    }

    /// Whether output waits to be compared.
    public boolean isComparing() {
        return !isEmpty() && inDoubt.values().stream().anyMatch(OutputInDoubt::isFull);
    }

    /// Hears that all of the lane's bins have sent their output before a time.
    public void onAllSentBefore(long timeMs) {
        unwrap(doubt -> doubt.isOverAt(timeMs));
    }

    private void unwrap(Predicate<OutputInDoubt> which) {
        for (int sink : List.copyOf(inDoubt.keySet())) {
            if (which.test(requireNonNull(inDoubt.get(sink)))) {
                inDoubt.remove(sink).close();
                outlet.wrap(sink, null);
            }
        }
    }

    @Override
    public void close() {
        unwrap(_ -> true);
    }
}
