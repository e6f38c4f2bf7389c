package dev.tidewater.internal.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codecs;
import dev.tidewater.internal.sharing.Trials;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Adds up some of one key's values of one time, by window, as the stage of a [Combination#provenAt] would.
///
/// An exception means that the stage might reject a value. It is of no use after one.
public final class Subtotals implements FixedWindows.Open<Object> {
    private final Combination combination;
    private final Object key;
    private final long timeMs;
    private final Map<Long, Object> windows = new TreeMap<>();
    /// Nearly every value falls in the same window as the one before. That one enters the map when another follows.
    private @Nullable Object latest;

    private long latestStartMs;

    public Subtotals(Combination combination, byte[] key, long timeMs) {
        this.combination = combination;
        this.key = Codecs.decode(combination.exchange().keyCodec(), key);
        this.timeMs = timeMs;
    }

    /// Takes a value as the exchange carries it.
    public void add(byte[] bytes, int offset, int length) {
        Object value = requireNonNull(combination.exchange().valueCodec().decode(bytes, offset, length));
        List<Node.Transform> transforms = combination.transforms();
        for (int i = 0; i < transforms.size() && value != null; i++) {
            value = transforms.get(i).function().apply(key, value);
        }
        if (value != null) {
            add(value);
        }
    }

    private void add(Object value) {
        if (!combination.operator().sharesValues()) {
            combination.operator().add(value, timeMs, this);
            return;
        }
        Trials.run(() -> combination.operator().add(value, timeMs, this), () -> {
            throw new IllegalArgumentException("a window changed a value that others share");
        });
    }

    @Override
    public @Nullable Object total(long startMs) {
        return startMs == latestStartMs ? latest : windows.get(startMs);
    }

    @Override
    public void open(long startMs, long closingMs, Object total) {
        if (closingMs <= timeMs) {
            throw new IllegalArgumentException("a window would close no later than it opens");
        }
        update(startMs, total);
    }

    @Override
    public void update(long startMs, Object total) {
        if (startMs != latestStartMs) {
            fileLatest();
            latestStartMs = startMs;
        }
        latest = total;
    }

    private void fileLatest() {
        if (latest != null) {
            windows.put(latestStartMs, latest);
        }
    }

    /// Each window's total as it would be stored, by the window's start.
    public SortedMap<Long, byte[]> finish() {
        fileLatest();
        SortedMap<Long, byte[]> totals = new TreeMap<>();
        windows.forEach((startMs, total) ->
                totals.put(startMs, Codecs.encode(combination.operator().totalCodec(), total)));
        return totals;
    }
}
