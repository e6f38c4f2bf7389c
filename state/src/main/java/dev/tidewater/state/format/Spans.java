package dev.tidewater.state.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Groups parts of the store's files so that neighbours are read together.
public final class Spans {
    /// Some bytes of a file in the store.
    public interface Item {
        StorePlace place();

        int length();

        default int end() {
            return place().offset() + length();
        }
    }

    /// A stretch of one file, and the items in it in order.
    public record Span<T>(StoreFile file, int start, int end, List<T> items) {}

    private Spans() {}

    public static <T extends Item> List<Span<T>> join(Collection<T> items, int maxGapBytes) {
        return join(items, maxGapBytes, Integer.MAX_VALUE);
    }

    /// A gap of more than `maxGapBytes` ends a span, and only a single item makes one longer than `maxBytes`. The
    /// files come in the order of their first items.
    public static <T extends Item> List<Span<T>> join(Collection<T> items, int maxGapBytes, int maxBytes) {
        Map<StoreFile, List<T>> files = new LinkedHashMap<>();
        items.forEach(item -> files.computeIfAbsent(item.place().file(), _ -> new ArrayList<>())
                .add(item));
        List<Span<T>> spans = new ArrayList<>();
        files.forEach((file, inFile) -> {
            inFile.sort(Comparator.comparingInt(item -> item.place().offset()));
            for (int first = 0, next; first < inFile.size(); first = next) {
                int start = inFile.get(first).place().offset();
                int end = inFile.get(first).end();
                for (next = first + 1;
                        next < inFile.size()
                                && inFile.get(next).place().offset() - end <= maxGapBytes
                                && inFile.get(next).end() - start <= maxBytes;
                        next++) {
                    end = Math.max(end, inFile.get(next).end());
                }
                spans.add(new Span<>(file, start, end, inFile.subList(first, next)));
            }
        });
        return spans;
    }
}
