package dev.tidewater.core.worker.tenure;

import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord.Hedged;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.RecentDigests;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/// Compares a writer's copies with what other writers have [Hedged] for their bins. A standby finds its own drift at
/// the next mark, but may be gone by then.
final class HedgeCheck {
    /// It has only the lower half of the ordinal.
    private record Place(int bin, int channel, int ordinal) {}

    private final LaneHoldings holdings;
    private final RecentDigests sent;
    private final IntConsumer onDrift;
    private final Map<Place, Cut.Witness> open = new LinkedHashMap<>();

    /// The bins of `open`, and maybe more.
    private final BitSet bins = new BitSet();

    /// Of the first digest that the open places have not been compared with.
    private long unseen;

    /// @param onDrift hears of each bin that differs
    HedgeCheck(LaneHoldings holdings, RecentDigests sent, IntConsumer onDrift) {
        this.holdings = holdings;
        this.sent = sent;
        this.onDrift = onDrift;
    }

    void onHedged(Hedged hedged) {
        for (Hedged.Last last : hedged.lasts()) {
            Holding holding = holdings.get(last.bin());
            Cut.Witness record = last.record();
            if (holding != null && holding.copy() != null) {
                Cut.Witness other =
                        open.put(new Place(last.bin(), record.channel(), (int) (record.count() - 1)), record);
                if (other != null && other.digest() != record.digest()) {
                    onDrift.accept(last.bin());
                }
                bins.set(last.bin());
                unseen = holding.copy().bin.produced(record.channel()) >= record.count() ? 0 : unseen;
            }
        }
    }

    /// Judges the places that the copies have reached.
    void advance() {
        if (open.isEmpty()) {
            bins.clear();
            return;
        }
        unseen = sent.showFrom(unseen, (bin, channel, ordinal, digest) -> {
            Cut.Witness record = bins.get(bin) ? open.remove(new Place(bin, channel, ordinal)) : null;
            if (record != null) {
                compare(bin, record, digest);
            }
        });
        open.entrySet().removeIf(entry -> judgeUnsent(entry.getKey().bin(), entry.getValue()));
    }

    /// Returns whether there is nothing more to learn of a record that this writer has not sent.
    private boolean judgeUnsent(int bin, Cut.Witness record) {
        Holding holding = holdings.get(bin);
        Holding.Copy copy = holding == null ? null : holding.copy();
        if (holding == null || copy == null) {
            return holding == null;
        }
        if (copy.bin.produced(record.channel()) >= record.count()) {
            holding.held.showFrom(record.channel(), record.count() - 1, output -> {
                if (output.ordinal == record.count() - 1) {
                    compare(bin, record, output.digest);
                }
            });
            return true;
        }
        boolean isMissing = holding.frontierMs() > record.timeMs();
        if (isMissing) {
            onDrift.accept(bin);
        }
        return isMissing;
    }

    private void compare(int bin, Cut.Witness record, int digest) {
        if (digest != record.digest()) {
            onDrift.accept(bin);
        }
    }
}
