package dev.tidewater.api.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Adds up some of one key's values in a [Combination], by window, as its stage would.
///
/// It does so twice: in order with `add`, and with `merge` in another order and grouping. If those disagree it throws
/// [BadMergeException]. Any other exception means that the stage might reject a value. It is of no use after either.
public final class Subtotals {
    private final class Sums {
        Object inOrder;
        /// Of every other value each, latest first.
        Object withLatest;

        @Nullable
        Object withoutLatest;

        Sums(Object value) {
            var _ = aggregate.add().apply(alone(value), value); // It may not be the first, and add may refuse it.
            withLatest = alone(value);
            inOrder = aggregate.first().apply(value);
        }

        void add(Object value) {
            Object alone = alone(value);
            Object grown = withoutLatest == null ? alone : merge.unchecked(alone, withoutLatest);
            withoutLatest = withLatest;
            withLatest = grown;
            inOrder = aggregate.add().apply(inOrder, value);
        }

        Object total() {
            Object merged = withoutLatest == null ? withLatest : merge.apply(withLatest, withoutLatest);
            merge.requireSame(merge.bytesOf(inOrder), merge.bytesOf(merged), "add and merge disagree");
            return merged;
        }
    }

    private final Combination combination;
    private final Aggregate<Object, Object> aggregate;
    private final CheckedMerge<Object> merge;
    private final Object key;
    private final Map<Long, Sums> windows = new TreeMap<>();
    private final ByteWriter copy = new ByteWriter();

    public Subtotals(Combination combination, byte[] key) {
        this.combination = combination;
        this.aggregate = combination.operator().aggregate();
        this.merge = combination.merge();
        this.key = combination.exchange().keyCodec().decode(key, 0, key.length);
    }

    /// Takes a value as the exchange carries it.
    public void add(byte[] bytes, int offset, int length, long timeMs) {
        Object value = requireNonNull(combination.exchange().valueCodec().decode(bytes, offset, length));
        for (Node.Transform transform : combination.transforms()) {
            value = transform.function().apply(key, value);
            if (value == null) {
                return;
            }
        }
        Object whole = value;
        combination.operator().forEachStart(whole, timeMs, startMs -> add(whole, startMs, timeMs));
    }

    private void add(Object value, long startMs, long timeMs) {
        Sums sums = windows.get(startMs);
        if (sums != null) {
            sums.add(value);
        } else if (combination.operator().closingMs(startMs, timeMs) > timeMs) {
            windows.put(startMs, new Sums(value));
        } else {
            throw new IllegalArgumentException("a window would close no later than it opens");
        }
    }

    /// The total of one value, sharing no object with it.
    private Object alone(Object value) {
        copy.truncate(0);
        merge.codec.encode(aggregate.first().apply(value), copy);
        return merge.codec.decode(copy.array(), 0, copy.length());
    }

    /// In order of their windows' starts.
    public List<Subtotal> finish() {
        return windows.entrySet().stream()
                .map(window -> new Subtotal(window.getKey(), window.getValue().total()))
                .toList();
    }
}
