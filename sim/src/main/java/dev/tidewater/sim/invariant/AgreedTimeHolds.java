package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.HashMap;
import java.util.Map;

/// Without faults or overload nobody is fenced, and every handoff cuts at its agreed time: the old owner has sent
/// all that comes before, and nothing else. A time that an operator names is the agreed one, except in a bridge,
/// and where its source's timestamps have taken a lane past that time before the clock got there.
public final class AgreedTimeHolds implements Invariant {
    private final Map<Bin, Long> lastOutputMs = new HashMap<>();
    private final Map<Bin, Long> lastCutMs = new HashMap<>();
    private final Map<Bin, Long> plannedMs = new HashMap<>();
    private final Layout layout;
    private final HandoffRecords handoffs;

    public AgreedTimeHolds(Layout layout, HandoffRecords handoffs) {
        this.layout = layout;
        this.handoffs = handoffs;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Fenced && !bins.isEmpty()) {
            throw broken("bins " + bins + " of lane " + lane + " were taken over");
        }
        if (record instanceof LedgerRecord.Assign assign
                && layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE) {
            bins.stream()
                    .forEach(bin ->
                            plannedMs.put(new Bin(lane, bin), assign.tenure().plannedMs()));
        }
        if (record instanceof LedgerRecord.Released released) {
            for (int index : bins.toArray()) {
                Bin bin = new Bin(lane, index);
                long cutMs = released.cuts()
                        .get(released.bins().intersect(BinSet.range(0, index)).size())
                        .timeMs();
                long namedMs = plannedMs.getOrDefault(bin, Tenure.AT_ONCE);
                boolean isInTime = handoffs.wasOutrun(bin, released.generation())
                        ? cutMs >= namedMs
                        : cutMs == released.agreedMs() && (namedMs == Tenure.AT_ONCE || namedMs == cutMs);
                lastCutMs.put(bin, cutMs);
                if (!isInTime || lastOutputMs.getOrDefault(bin, 0L) > cutMs) {
                    throw broken(bin + " missed the time in " + released);
                }
            }
        }
    }

    @Override
    public void onOutput(Sent output) {
        lastOutputMs.merge(output.bin(), output.position().timeMs(), Math::max);
        if (output.position().timeMs() < lastCutMs.getOrDefault(output.bin(), 0L)) {
            throw broken(output + " lies before the cut at " + lastCutMs.get(output.bin()));
        }
    }
}
