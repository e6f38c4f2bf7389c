package dev.tidewater.state.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// Groups pieces of the store's files so that neighbours are read together.
public final class Spans {
    /// A stretch of one file, and the pieces in it in order.
    public record Span<T>(StoreFile file, int start, int end, List<T> items) {
        /// Its pieces, in groups that each span at most `bytes` or are a single piece.
        public Stream<List<T>> split(int bytes, Function<T, StorePlace> placeOf, ToIntFunction<T> endOf) {
            List<List<T>> groups = new ArrayList<>();
            for (T item : items) {
                if (groups.isEmpty()
                        || endOf.applyAsInt(item)
                                        - placeOf.apply(groups.getLast().getFirst())
                                                .offset()
                                > bytes) {
                    groups.add(new ArrayList<>());
                }
                groups.getLast().add(item);
            }
            return groups.stream();
        }
    }

    private Spans() {}

    /// The files come in the order of their first pieces.
    public static <T> Collection<List<T>> byFile(Collection<T> items, Function<T, StorePlace> placeOf) {
        Map<StoreFile, List<T>> files = new LinkedHashMap<>();
        items.forEach(item -> files.computeIfAbsent(placeOf.apply(item).file(), _ -> new ArrayList<>())
                .add(item));
        return files.values();
    }

    /// The pieces must all be in one file. A gap of more than `maxGapBytes` ends a span.
    public static <T> List<Span<T>> join(
            List<T> items, int maxGapBytes, Function<T, StorePlace> placeOf, Function<T, Integer> lengthOf) {
        List<Span<T>> spans = new ArrayList<>();
        for (T item : items.stream()
                .sorted(Comparator.comparingInt(each -> placeOf.apply(each).offset()))
                .toList()) {
            StorePlace place = placeOf.apply(item);
            Span<T> span = spans.isEmpty() || place.offset() - spans.getLast().end() > maxGapBytes
                    ? new Span<>(place.file(), place.offset(), place.offset(), new ArrayList<>())
                    : spans.removeLast();
            span.items().add(item);
            int end = Math.max(span.end(), place.offset() + lengthOf.apply(item));
            spans.add(new Span<>(span.file(), span.start(), end, span.items()));
        }
        return spans;
    }
}
