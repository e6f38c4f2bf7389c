package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.wire.ExchangeValue;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// What an exchange has got from one bin before a bridge's copies were lost, and has yet to apply.
///
/// A second copy has another offset, so its records have other causes, and the exchange would not know them for
/// repeats. The sender does, by their time, key and content.
final class WaitingRecords {
    private record Print(long timeMs, int keyHash, int contentHash, int contentLength) {}

    private final ExchangeValue view = new ExchangeValue();
    /// A record that was sent several times has one ordinal.
    private final Map<Print, NavigableSet<Long>> ordinals = new HashMap<>();

    private long latestMs;
    /// That of the replay's first output. Earlier ones are the checkpoint's, and do not come again.
    private long firstOrdinal = -1;

    void add(long ordinal, Slice key, Slice value) {
        Print print = printOf(key, value);
        ordinals.computeIfAbsent(print, _ -> new TreeSet<>()).add(ordinal);
        latestMs = Math.max(latestMs, print.timeMs());
    }

    /// Whether it has nothing for this output or a later one.
    boolean endsBefore(Output output) {
        return output.timeMs > latestMs;
    }

    /// Whether one of them stands for this output. Each does so once.
    boolean take(Output output) {
        firstOrdinal = firstOrdinal < 0 ? output.ordinal : firstOrdinal;
        NavigableSet<Long> alike = ordinals.get(printOf(output.key, output.value));
        return alike != null && alike.tailSet(firstOrdinal, true).pollFirst() != null;
    }

    private Print printOf(Slice key, Slice value) {
        view.read(value);
        return new Print(view.timeMs, hashOf(key), hashOf(view.content), view.content.length());
    }

    private static int hashOf(Slice bytes) {
        return KeyHash.of(bytes.array(), bytes.offset(), bytes.length());
    }
}
