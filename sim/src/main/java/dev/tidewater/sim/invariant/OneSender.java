package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/// A bin's output is sent only after every earlier tenure has ended for certain: released by its owner, or fenced at
/// the broker. For the fence it asks the broker, whatever the ledger claims.
public final class OneSender implements Invariant {
    private final Map<Bin, List<Tenure>> unreleased = new HashMap<>();

    private final LongFunction<Layout> layoutOfWriter;

    /// A writer can send only to the sinks of the layout that it was started with.
    public OneSender(LongFunction<Layout> layoutOfWriter) {
        this.layoutOfWriter = layoutOfWriter;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Assign assign) {
            bins.stream().forEach(bin -> tenures(new Bin(lane, bin)).add(assign.tenure()));
        } else if (record instanceof LedgerRecord.Released released) {
            bins.stream()
                    .forEach(bin -> tenures(new Bin(lane, bin))
                            .removeIf(tenure -> tenure.generation() == released.generation()));
        }
    }

    @Override
    public void onOutput(Sent output) {
        for (Tenure tenure : tenures(output.bin())) {
            if (tenure.generation() < output.position().generation()
                    && !output.partition().wasFenced(tenure.writer().id())
                    && new LaneLogs(
                                    layoutOfWriter.apply(tenure.writer().id()),
                                    output.bin().lane())
                            .contains(output.partition().name())) {
                throw broken(output + " came while " + tenure + " could still send");
            }
        }
    }

    private List<Tenure> tenures(Bin bin) {
        return unreleased.computeIfAbsent(bin, _ -> new ArrayList<>());
    }
}
