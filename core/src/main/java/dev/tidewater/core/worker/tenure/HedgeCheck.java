package dev.tidewater.core.worker.tenure;

import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord.Hedged;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.RecentDigests;
import java.util.BitSet;
import java.util.Iterator;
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

    /// For records that a standby had yet to send, the time before which it has said that they do not come.
    private final Map<Place, Long> boundsMs = new LinkedHashMap<>();

    /// The bins of those two, and maybe more.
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
        hedged.extents().forEach(this::onExtent);
    }

    private void onExtent(Hedged.Extent extent) {
        Iterator<Long> ordinals = extent.ordinals().iterator();
        for (int bin : extent.bins().toArray()) {
            long ordinal = ordinals.next();
            Holding holding = holdings.get(bin);
            if (holding != null && holding.copy() != null) {
                boundsMs.merge(new Place(bin, extent.channel(), (int) ordinal), extent.beforeMs(), Math::max);
                bins.set(bin);
                unseen = holding.copy().bin.produced(extent.channel()) > ordinal ? 0 : unseen;
            }
        }
    }

    /// Judges the places that the copies have reached.
    void advance() {
        if (open.isEmpty() && boundsMs.isEmpty()) {
            bins.clear();
            return;
        }
        unseen = sent.showFrom(unseen, (bin, channel, ordinal, digest, timeMs) -> {
            if (bins.get(bin)) {
                judgeSent(new Place(bin, channel, ordinal), digest, timeMs);
            }
        });
        open.entrySet().removeIf(entry -> judgeUnsent(entry.getKey().bin(), entry.getValue()));
        boundsMs.entrySet().removeIf(entry -> judgeUnsent(entry.getKey(), entry.getValue()));
    }

    private void judgeSent(Place place, int digest, long timeMs) {
        Cut.Witness record = open.remove(place);
        if (record != null) {
            compare(place.bin(), record, digest);
        }
        Long boundMs = boundsMs.remove(place);
        if (boundMs != null && timeMs < boundMs) {
            onDrift.accept(place.bin());
        }
    }

    /// Returns whether there is nothing more to learn of a bound on a record that this writer has not sent.
    private boolean judgeUnsent(Place place, long boundMs) {
        Holding holding = holdings.get(place.bin());
        Holding.Copy copy = holding == null ? null : holding.copy();
        if (holding == null || copy == null) {
            return holding == null;
        }
        long produced = copy.bin.produced(place.channel());
        int beyond = (int) produced - place.ordinal();
        if (beyond <= 0) {
            return holding.frontierMs() >= boundMs;
        }
        holding.held.showFrom(place.channel(), produced - beyond, output -> {
            if (output.ordinal == produced - beyond && output.timeMs < boundMs) {
                onDrift.accept(place.bin());
            }
        });
        return true;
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
