package dev.tidewater.api.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.sharing.Trials;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Adds up some of one key's values in a [Combination], by window, as its stage would.
///
/// It does so twice: in order with `add`, and with `merge` in another order and grouping. If those disagree it throws
/// [BadMergeException]. Any other exception means that the stage might reject a value. It is of no use after either.
public final class Subtotals {
    private static final int MOST_SHOWN = 200;

    /// One window's values.
    private final class Sums {
        Object inOrder;
        /// Of every other value each, latest first.
        Object withLatest;

        @Nullable
        Object withoutLatest;

        Sums(Object value, Object alone) {
            inOrder = copyOf(alone);
            withLatest = alone;
            var _ = aggregate.add().apply(copyOf(alone), value); // It may not be the first, and add may refuse it.
        }

        void add(Object value, Object alone) {
            Object grown = withoutLatest == null ? alone : merged(alone, withoutLatest);
            withoutLatest = withLatest;
            withLatest = grown;
            inOrder = aggregate.add().apply(inOrder, value);
        }

        byte[] total() {
            byte[] added = Codecs.encode(codec, inOrder);
            byte[] merged =
                    Codecs.encode(codec, withoutLatest == null ? withLatest : merged(withLatest, withoutLatest));
            if (!Arrays.equals(added, merged)) {
                throw new BadMergeException(
                        "the same values gave " + show(added) + " with add and " + show(merged) + " with merge");
            }
            return added;
        }
    }

    /// Has every window look new to the operator, which then gives the total of one value alone for each.
    private record Unopened(Subtotals all, Object value, long timeMs) implements FixedWindows.Open<Object> {
        @Override
        public @Nullable Object total(long startMs) {
            return null;
        }

        @Override
        public void open(long startMs, long closingMs, Object total) {
            if (closingMs <= timeMs) {
                throw new IllegalArgumentException("a window would close no later than it opens");
            }
            all.add(startMs, value, total);
        }

        @Override
        public void update(long startMs, Object total) {
            throw new AssertionError("no window is open");
        }
    }

    private final Combination combination;
    private final Aggregate<Object, Object> aggregate;
    private final Codec<Object> codec;
    private final Object key;
    private final Map<Long, Sums> windows = new TreeMap<>();
    private final ByteWriter copy = new ByteWriter();

    public Subtotals(Combination combination, byte[] key) {
        this.combination = combination;
        this.aggregate = combination.operator().aggregate();
        this.codec = combination.operator().totalCodec();
        this.key = Codecs.decode(combination.exchange().keyCodec(), key);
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
        Unopened open = new Unopened(this, value, timeMs);
        Trials.run(() -> combination.operator().add(open.value, timeMs, open), () -> {
            throw new IllegalArgumentException("a window changed a value that others share");
        });
    }

    private void add(long startMs, Object value, Object alone) {
        Sums sums = windows.get(startMs);
        if (sums == null) {
            windows.put(startMs, new Sums(value, copyOf(alone)));
        } else {
            sums.add(value, copyOf(alone));
        }
    }

    /// `add` and `merge` may change the totals that they are given, and a total may be its first value.
    private Object copyOf(Object total) {
        copy.truncate(0);
        codec.encode(total, copy);
        return codec.decode(copy.array(), 0, copy.length());
    }

    private Object merged(Object one, Object other) {
        try {
            return requireNonNull(requireNonNull(aggregate.merge()).apply(one, other), "a total is null");
        } catch (RuntimeException e) {
            throw new BadMergeException(e);
        }
    }

    private String show(byte[] total) {
        String text = String.valueOf(Codecs.decode(codec, total));
        return text.length() > MOST_SHOWN ? text.substring(0, MOST_SHOWN) + "..." : text;
    }

    /// Each window's total as it would be stored, by the window's start.
    public SortedMap<Long, byte[]> finish() {
        SortedMap<Long, byte[]> totals = new TreeMap<>();
        windows.forEach((startMs, sums) -> totals.put(startMs, sums.total()));
        return totals;
    }
}
