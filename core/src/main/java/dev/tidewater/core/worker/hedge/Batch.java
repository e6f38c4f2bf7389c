package dev.tidewater.core.worker.hedge;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord.Hedged;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.Outlet;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/// Copies of some bins' records for one exchange, from one time to another. They wait here for the ledger's consent.
final class Batch {
    final HedgedChannel to;
    final long fromMs;
    final long beforeMs;

    /// That of its first record, or `beforeMs`.
    private long earliestMs;

    private final BitSet bins = new BitSet();
    private final ByteWriter records = new ByteWriter();
    /// By bin.
    private final Map<Integer, Hedged.Last> lasts = new LinkedHashMap<>();

    Batch(HedgedChannel to, long fromMs, long beforeMs) {
        this.to = to;
        this.fromMs = fromMs;
        this.beforeMs = beforeMs;
        this.earliestMs = beforeMs;
    }

    /// Adds a bin, which must hold all that it has produced beyond a cut, unless it has nothing new.
    void add(Holding holding, Cut acknowledged) {
        long unsentMs = to.unsentMs(holding.number, fromMs);
        if (unsentMs >= beforeMs) {
            return;
        }
        bins.set(holding.number);
        long firstOrdinal = acknowledged.ordinals().get(to.channel);
        holding.held.showFrom(to.channel, firstOrdinal, output -> {
            if (output.timeMs >= unsentMs && output.timeMs < beforeMs) {
                earliestMs = Math.min(earliestMs, output.timeMs);
                records.putVarint(holding.number);
                output.write(records);
                Cut.Witness last = new Cut.Witness(to.channel, output.ordinal + 1, output.digest, output.timeMs);
                lasts.put(holding.number, new Hedged.Last(holding.number, last));
            }
        });
    }

    BinSet bins() {
        return BinSet.copyOf(bins);
    }

    /// How much of the lane's time its records go back.
    long ageMs() {
        return beforeMs - earliestMs;
    }

    int bytes() {
        return records.length();
    }

    Collection<Hedged.Last> lasts() {
        return lasts.values();
    }

    /// The time of its latest record, or 0.
    long latestMs() {
        return lasts().stream().mapToLong(last -> last.record().timeMs()).max().orElse(0);
    }

    void sendTo(Outlet outlet) {
        Output output = new Output();
        for (ByteReader in = new ByteReader().reset(records.array(), 0, records.length()); in.remaining() > 0; ) {
            int bin = (int) in.getVarint();
            output.read(in);
            outlet.sendNow(bin, OutputPosition.HEDGED, output);
        }
        to.onSent(bins(), fromMs, beforeMs);
    }
}
