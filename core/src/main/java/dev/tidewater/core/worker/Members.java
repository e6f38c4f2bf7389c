package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.model.BinSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The bins on one cursor, and which of them this writer sends for.
final class Members {
    private final @Nullable Holding[] byNumber;
    private final Set<Holding> all = new LinkedHashSet<>();
    private final BitSet numbers = new BitSet();
    private final BitSet sendingBits = new BitSet();
    private final BitSet followingBits = new BitSet();
    private @Nullable BinSet sending;

    Members(int binsPerLane) {
        byNumber = new Holding[binsPerLane];
    }

    static Bin binOf(Holding member) {
        return requireNonNull(member.copy).bin;
    }

    @Nullable
    Holding get(int number) {
        return byNumber[number];
    }

    /// The first with this number or a higher one.
    @Nullable
    Holding from(int number) {
        int found = numbers.nextSetBit(number);
        return found < 0 ? null : byNumber[found];
    }

    Collection<Holding> all() {
        return all;
    }

    void add(Holding holding) {
        byNumber[holding.number] = holding;
        numbers.set(holding.number);
        all.add(holding);
        ownershipChanged(holding);
    }

    void remove(Holding holding) {
        byNumber[holding.number] = null;
        numbers.clear(holding.number);
        all.remove(holding);
        ownershipChanged(holding);
    }

    BinSet sending() {
        if (sending == null) {
            sending = BinSet.copyOf(sendingBits);
        }
        return sending;
    }

    BinSet following() {
        return BinSet.copyOf(followingBits);
    }

    void ownershipChanged(Holding holding) {
        boolean isMember = byNumber[holding.number] != null;
        sendingBits.set(holding.number, isMember && holding.isSending());
        followingBits.set(holding.number, isMember && holding.ownership == null);
        sending = null;
    }
}
