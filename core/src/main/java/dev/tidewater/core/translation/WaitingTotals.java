package dev.tidewater.core.translation;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.wire.Total;
import dev.tidewater.internal.graph.Combination;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/// Merges the totals that wait in one bin into their windows, for an offline savepoint. A total names the bins and
/// the version of its job, so no other job could take it as it is.
final class WaitingTotals {
    private record Name(ByteBuffer key, long startMs) {}

    private record Row(Slice key, long closingMs, Slice total) {}

    private final Combination combination;

    /// The time of each key's first waiting record that is no total.
    private final Map<ByteBuffer, Long> firstRecordsMs = new HashMap<>();

    private final Map<Name, Row> rows = new LinkedHashMap<>();

    WaitingTotals(Combination combination) {
        this.combination = combination;
    }

    /// Notes a record that goes on waiting, and may open a window before a later total does.
    void onRecord(Slice key, long timeMs) {
        firstRecordsMs.putIfAbsent(ByteBuffer.wrap(key.toArray()), timeMs);
    }

    /// Passes an item on, unless it is a window to which a total may belong.
    void take(Item item, Item.Sink sink) throws IOException {
        if (item instanceof Item.Window open
                && open.operator().equals(combination.window().name())) {
            rows.put(
                    nameOf(open.key(), open.startMs()),
                    new Row(
                            Slice.of(open.key().toArray()),
                            open.closingMs(),
                            Slice.of(open.total().toArray())));
        } else {
            sink.accept(item);
        }
    }

    private static Name nameOf(Slice key, long startMs) {
        return new Name(ByteBuffer.wrap(key.toArray()), startMs);
    }

    /// Returns false if a total has to wait for its time, because its window could close before that.
    ///
    /// @param backMs by how much it is brought back from the future
    boolean merge(Slice key, Total total, long timeMs, long backMs) {
        Codec<Object> codec = combination.operator().totalCodec();
        for (Map.Entry<Long, byte[]> part : total.windows().entrySet()) {
            Name name = nameOf(key, part.getKey());
            long closingMs = combination.operator().closingMs(name.startMs(), timeMs);
            boolean wasOpen = rows.containsKey(name);
            Row merged = rows.merge(
                    name,
                    new Row(Slice.of(key.toArray()), closingMs - backMs, Slice.of(part.getValue())),
                    (open, more) -> new Row(
                            open.key(),
                            open.closingMs(),
                            Slice.of(Codecs.encode(
                                    codec,
                                    requireNonNull(combination
                                                    .operator()
                                                    .aggregate()
                                                    .merge())
                                            .apply(
                                                    Codecs.decode(
                                                            codec, open.total().toArray()),
                                                    Codecs.decode(
                                                            codec, more.total().toArray()))))));
            if (backMs == 0 && (wasOpen ? merged.closingMs() <= timeMs : mayOpenSooner(name, timeMs))) {
                return false;
            }
        }
        return true;
    }

    /// Whether a waiting record could open the window first, and give it another closing time.
    private boolean mayOpenSooner(Name name, long timeMs) {
        long firstMs = firstRecordsMs.getOrDefault(name.key(), timeMs);
        return combination.operator().closingMs(name.startMs(), firstMs)
                != combination.operator().closingMs(name.startMs(), timeMs);
    }

    /// Passes on the windows that it has kept, and is then ready for the next bin.
    void flush(Item.Sink sink) throws IOException {
        for (Map.Entry<Name, Row> row : rows.entrySet()) {
            sink.accept(new Item.Window(
                    combination.window().name(),
                    row.getValue().key(),
                    row.getKey().startMs(),
                    row.getValue().closingMs(),
                    row.getValue().total()));
        }
        rows.clear();
    }
}
