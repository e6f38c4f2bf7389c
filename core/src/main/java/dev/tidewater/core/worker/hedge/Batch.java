package dev.tidewater.core.worker.hedge;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord.Hedged;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.Outlet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Copies of some bins' records for one exchange, from one time to another. They wait here for the ledger's consent.
final class Batch {
    final HedgedChannel to;
    final long fromMs;
    final long beforeMs;

    /// That of its first record, or `beforeMs`.
    private long earliestMs;

    /// For each of its bins, the ordinal of the first record from `beforeMs` on.
    private final SortedMap<Integer, Long> ends = new TreeMap<>();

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
        ends.put(holding.number, requireNonNull(holding.copy()).bin.produced(to.channel));
        long firstOrdinal = acknowledged.ordinals().get(to.channel);
        holding.held.showFrom(to.channel, firstOrdinal, output -> {
            if (output.timeMs >= unsentMs && output.timeMs < beforeMs) {
                earliestMs = Math.min(earliestMs, output.timeMs);
                records.putVarint(holding.number);
                output.write(records);
                Cut.Witness last = new Cut.Witness(to.channel, output.ordinal + 1, output.digest, output.timeMs);
                lasts.put(holding.number, new Hedged.Last(holding.number, last));
            } else if (output.timeMs >= beforeMs) {
                ends.merge(holding.number, output.ordinal, Math::min);
            }
        });
    }

    BinSet bins() {
        return BinSet.of(ends.keySet().stream().mapToInt(Integer::intValue));
    }

    Hedged.Extent extent() {
        return new Hedged.Extent(to.channel, bins(), beforeMs, List.copyOf(ends.values()));
    }

    /// How much of the lane's time its records go back.
    long ageMs() {
        return beforeMs - earliestMs;
    }

    /// With about what its [#extent] takes in the ledger.
    int bytes() {
        return records.length() + Long.BYTES * ends.size();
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
