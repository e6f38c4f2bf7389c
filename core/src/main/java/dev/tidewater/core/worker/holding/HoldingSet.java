package dev.tidewater.core.worker.holding;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import java.util.AbstractCollection;
import java.util.BitSet;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Some of one lane's holdings, in the order of their numbers. It takes no object for each.
public final class HoldingSet extends AbstractCollection<Holding> {
    private final @Nullable Holding[] byNumber;
    private final BitSet numbers = new BitSet();
    private int size;
    private long visits;

    public HoldingSet(int binsPerLane) {
        byNumber = new Holding[binsPerLane];
    }

    public @Nullable Holding get(int number) {
        visits++;
        return byNumber[number];
    }

    /// How often it has been asked for a holding.
    public long visits() {
        return visits;
    }

    /// The first with this number or a higher one.
    public @Nullable Holding firstFrom(int number) {
        int found = numbers.nextSetBit(number);
        return found < 0 ? null : get(found);
    }

    public BinSet numbers() {
        return BinSet.copyOf(numbers);
    }

    public void put(Holding holding) {
        size += numbers.get(holding.number) ? 0 : 1;
        byNumber[holding.number] = holding;
        numbers.set(holding.number);
    }

    public void drop(int number) {
        size -= numbers.get(number) ? 1 : 0;
        byNumber[number] = null;
        numbers.clear(number);
    }

    @Override
    public boolean contains(@Nullable Object other) {
        return other instanceof Holding holding && holding.equals(byNumber[holding.number]);
    }

    @Override
    public Iterator<Holding> iterator() {
        return IntStream.iterate(numbers.nextSetBit(0), at -> at >= 0, at -> numbers.nextSetBit(at + 1))
                .mapToObj(at -> requireNonNull(get(at)))
                .iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
