package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// A cut says what the sinks hold: no output lies after its time, and its ordinals count each sink's records. They may
/// be too low only from a scan that says so, until the next one, and never where the ledger calls them exact.
public final class CutsAreTrue implements Invariant {
    private record Stream(Bin bin, int series) {}

    private final Layout layout;
    private final Ledgers ledgers;
    private final Map<Stream, OutputPosition> last = new HashMap<>();
    private final Set<Bin> undercounted = new HashSet<>();

    public CutsAreTrue(Layout layout, Ledgers ledgers) {
        this.layout = layout;
        this.ledgers = ledgers;
    }

    @Override
    public void onOutput(Sent output) {
        last.put(new Stream(output.bin(), output.series()), output.position());
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        List<Bin> named = bins.stream().mapToObj(index -> new Bin(lane, index)).toList();
        if (record instanceof LedgerRecord.Scanned scanned) {
            named.forEach(scanned.exact() ? undercounted::remove : undercounted::add);
        }
        if (record instanceof LedgerRecord.Scanned || record instanceof LedgerRecord.Released) {
            named.forEach(this::check);
        }
        if (record instanceof LedgerRecord.Released released
                && layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE) {
            named.forEach(bin -> checkAgreed(bin, released));
        }
    }

    /// A handoff that is on time cuts between two milliseconds. A bridge has no handoff record to do that by.
    private void checkAgreed(Bin bin, LedgerRecord.Released released) {
        LaneLedger ledger = ledgers.of(bin.lane());
        for (int series : seriesInSinks(bin)) {
            OutputPosition position = last.get(new Stream(bin, series));
            if (position != null
                    && position.generation() == released.generation()
                    && position.timeMs() == released.agreedMs()
                    && ledger.lastCut(bin.index()).timeMs() == released.agreedMs()) {
                throw broken(bin + " was released as agreed, but its series " + series + " ends with " + position);
            }
        }
    }

    private int[] seriesInSinks(Bin bin) {
        return layout.stage(bin.lane().stage()).series().inSinks().toArray();
    }

    private void check(Bin bin) {
        boolean isCalledExact = ledgers.of(bin.lane()).origins().isExact(bin.index());
        Cut cut = ledgers.of(bin.lane()).lastCut(bin.index());
        for (int series : seriesInSinks(bin)) {
            OutputPosition position = last.get(new Stream(bin, series));
            long missing = (position == null ? 0 : position.ordinal() + 1)
                    - cut.ordinals().get(series);
            if (missing < 0
                    || (missing > 0 && (isCalledExact || !undercounted.contains(bin)))
                    || (position != null && position.timeMs() > cut.timeMs())) {
                throw broken(bin + " has " + cut + ", but its series " + series + " ends with " + position);
            }
        }
    }
}
