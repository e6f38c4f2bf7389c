package dev.tidewater.core.worker.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The fingerprints of the records in one stretch of a sink, by bin and ordinal. Each record takes 20 bytes.
final class ChunkPrints {
    /// @param place the record's offset within the stretch
    record Found(long print, int place) {}

    interface SeriesVisitor {
        void visit(int bin, long firstOrdinal, long lastOrdinal);
    }

    /// Records of one bin whose ordinals rise, perhaps with gaps.
    private static final class Series {
        long[] ordinals = new long[1];
        long[] prints = new long[1];
        int[] places = new int[1];
        int count;

        void add(long ordinal, int place, long print) {
            if (count == ordinals.length) {
                ordinals = Arrays.copyOf(ordinals, 2 * count);
                prints = Arrays.copyOf(prints, 2 * count);
                places = Arrays.copyOf(places, 2 * count);
            }
            ordinals[count] = ordinal;
            places[count] = place;
            prints[count++] = print;
        }

        long lastOrdinal() {
            return ordinals[count - 1];
        }
    }

    private final Map<Integer, List<Series>> byBin = new HashMap<>();

    /// Takes the records in the order of their offsets.
    void add(int bin, long ordinal, int place, long print) {
        List<Series> all = byBin.computeIfAbsent(bin, _ -> new ArrayList<>(1));
        if (all.isEmpty() || ordinal <= all.getLast().lastOrdinal()) {
            all.add(new Series());
        }
        all.getLast().add(ordinal, place, print);
    }

    /// That of the bin's last record with an ordinal.
    @Nullable
    Found last(int bin, long ordinal) {
        for (Series series : byBin.getOrDefault(bin, List.of()).reversed()) {
            int index = Arrays.binarySearch(series.ordinals, 0, series.count, ordinal);
            if (index >= 0) {
                return new Found(series.prints[index], series.places[index]);
            }
        }
        return null;
    }

    void forEachSeries(SeriesVisitor visitor) {
        byBin.forEach(
                (bin, all) -> all.forEach(series -> visitor.visit(bin, series.ordinals[0], series.lastOrdinal())));
    }
}
