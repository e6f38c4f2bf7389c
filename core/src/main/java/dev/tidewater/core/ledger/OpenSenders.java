package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.Formats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The writers whose tenures have ended, and whose records may still reach the exchanges that a lane feeds.
///
/// A tenure ends as soon as the lane's own sinks are certain, so that its successor waits for no other partition. The
/// writer stays an open sender until it has [LedgerRecord.Delivered] the rest, or is fenced on the exchanges too.
/// After such a fence, the owner has to find what the exchanges hold. See `journal/open-senders.md`.
public final class OpenSenders {
    public static final int FORMAT = Formats.SEVENTH;

    /// That of a sender whose tenure was ended by a fence, and which therefore delivers nothing.
    static final int FENCED = 0;

    /// One writer, with bins that it is an open sender of.
    ///
    /// @param generation of the tenure that it has released, or [#FENCED]
    public record Sender(long writer, int generation, BinSet bins) {}

    /// As a summary holds them.
    public record Stored(List<Sender> senders, BinSet unwitnessed) {}

    private final List<Sender> senders = new ArrayList<>();

    /// The bins of all `senders`.
    private BinSet open = BinSet.EMPTY;

    /// The bins of which the exchanges may hold records that neither their cuts nor their witnesses show.
    private BinSet unwitnessed = BinSet.EMPTY;

    public List<Sender> all() {
        return Collections.unmodifiableList(senders);
    }

    public boolean hasAny(int bin) {
        return open.contains(bin);
    }

    /// Whether one of them has released the bin, and so may yet raise its cut.
    public boolean awaitDelivery(int bin) {
        return senders.stream()
                .anyMatch(
                        sender -> sender.generation() != FENCED && sender.bins().contains(bin));
    }

    /// Whether the bin's cut tells all that its earlier owners will ever have sent to exchanges.
    public boolean areSettled(int bin) {
        return !open.contains(bin) && !unwitnessed.contains(bin);
    }

    void add(long writer, int generation, BinSet bins) {
        if (!bins.isEmpty()) {
            senders.add(new Sender(writer, generation, bins));
            open = open.union(bins);
        }
    }

    /// Returns those of the bins that this tenure was an open sender of.
    BinSet onDelivered(int generation, BinSet bins) {
        return close(sender -> sender.generation() == generation, bins);
    }

    /// Returns the bins that the writer was an open sender of.
    BinSet onFenced(long writer) {
        BinSet closed = close(sender -> sender.writer() == writer, open);
        awaitWitnesses(closed);
        return closed;
    }

    private BinSet close(Predicate<Sender> which, BinSet bins) {
        BinSet closed = binsOf(senders.stream().filter(which)).intersect(bins);
        senders.replaceAll(sender -> which.test(sender)
                ? new Sender(sender.writer(), sender.generation(), sender.bins().minus(bins))
                : sender);
        senders.removeIf(sender -> sender.bins().isEmpty());
        open = binsOf(senders.stream());
        return closed;
    }

    private static BinSet binsOf(Stream<Sender> some) {
        return some.map(Sender::bins).reduce(BinSet.EMPTY, BinSet::union);
    }

    void awaitWitnesses(BinSet bins) {
        unwitnessed = unwitnessed.union(bins);
    }

    /// Returns those of the bins that are settled by it.
    BinSet onWitnessed(BinSet bins) {
        BinSet settled = bins.intersect(unwitnessed).minus(open);
        unwitnessed = unwitnessed.minus(settled);
        return settled;
    }

    /// Null if all bins are settled.
    @Nullable
    Stored store() {
        return senders.isEmpty() && unwitnessed.isEmpty() ? null : new Stored(List.copyOf(senders), unwitnessed);
    }

    /// Replaces all that it has.
    void load(@Nullable Stored stored) {
        senders.clear();
        senders.addAll(stored == null ? List.of() : stored.senders());
        open = binsOf(senders.stream());
        unwitnessed = stored == null ? BinSet.EMPTY : stored.unwitnessed();
    }
}
