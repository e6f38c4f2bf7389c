package dev.tidewater.core.worker.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/// The fingerprints of the records in one stretch of a sink, by bin and ordinal. Each record takes 16 bytes.
final class ChunkPrints {
    interface SeriesVisitor {
        void visit(int bin, long firstOrdinal, long lastOrdinal);
    }

    /// Records of one bin whose ordinals rise, perhaps with gaps.
    private static final class Series {
        long[] ordinals = new long[1];
        long[] prints = new long[1];
        int count;

        void add(long ordinal, long print) {
            if (count == ordinals.length) {
                ordinals = Arrays.copyOf(ordinals, 2 * count);
                prints = Arrays.copyOf(prints, 2 * count);
            }
            ordinals[count] = ordinal;
            prints[count++] = print;
        }

        long lastOrdinal() {
            return ordinals[count - 1];
        }
    }

    private final Map<Integer, List<Series>> byBin = new HashMap<>();

    /// Takes the records in the order of their offsets.
    void add(int bin, long ordinal, long print) {
        List<Series> all = byBin.computeIfAbsent(bin, _ -> new ArrayList<>(1));
        if (all.isEmpty() || ordinal <= all.getLast().lastOrdinal()) {
            all.add(new Series());
        }
        all.getLast().add(ordinal, print);
    }

    /// That of the bin's last record with an ordinal.
    OptionalLong last(int bin, long ordinal) {
        for (Series series : byBin.getOrDefault(bin, List.of()).reversed()) {
            int index = Arrays.binarySearch(series.ordinals, 0, series.count, ordinal);
            if (index >= 0) {
                return OptionalLong.of(series.prints[index]);
            }
        }
        return OptionalLong.empty();
    }

    /// Whether a lower ordinal of the bin follows that record.
    boolean hasLowerBehind(int bin, long ordinal) {
        return byBin.getOrDefault(bin, List.of()).reversed().stream()
                .takeWhile(series -> Arrays.binarySearch(series.ordinals, 0, series.count, ordinal) < 0)
                .anyMatch(series -> series.ordinals[0] < ordinal);
    }

    void forEachSeries(SeriesVisitor visitor) {
        byBin.forEach(
                (bin, all) -> all.forEach(series -> visitor.visit(bin, series.ordinals[0], series.lastOrdinal())));
    }
}
