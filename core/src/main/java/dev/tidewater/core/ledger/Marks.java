package dev.tidewater.core.ledger;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.Series;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// What a lane's [Mark]s add up to. That stays true when the tenures that recorded them have ended.
public final class Marks {
    /// A summary holds a count for each bin and series of its lane, and has to fit in a record.
    private static final int MOST_COUNTS = 1 << 18;

    private final Series all;
    /// How many those are.
    private final int width;

    private final Mark.@Nullable Place[] places;
    private final long[] timesMs;
    /// By bin and then by series.
    private final long[] records;

    private final int[] digests;

    Marks(int bins, Series all) {
        this.all = all;
        this.width = all.count();
        this.places = new Mark.Place[bins];
        this.timesMs = new long[bins];
        this.records = new long[bins * width];
        this.digests = new int[bins * width];
    }

    /// Whether a stage's lanes are small enough to have marks.
    public static boolean fit(Stage stage) {
        return (long) stage.binsPerLane() * stage.series().count() <= MOST_COUNTS;
    }

    /// Those that it counts in each bin.
    public Series series() {
        return all;
    }

    /// That of the bin's latest mark, or null if it has none.
    public Mark.@Nullable Place place(int bin) {
        return places[bin];
    }

    /// Whether the bin's latest mark is no older than a checkpoint. Its counts and digests then cover all that the
    /// checkpoint does.
    public boolean covers(int bin, Checkpoint checkpoint) {
        Mark.Place place = places[bin];
        return place != null
                && (place.offset() > checkpoint.offset()
                        || (place.offset() == checkpoint.offset() && place.takenMs() >= checkpoint.takenMs()));
    }

    /// For each of the lane's sinks, an offset no later than the bin's first output after a checkpoint. An idle lane
    /// takes no new checkpoints, and must not hold back a sink that others write to.
    public List<Long> outputAfter(int bin, Checkpoint checkpoint) {
        Mark.Place place = places[bin];
        return place != null
                        && place.offset() == checkpoint.offset()
                        && covers(bin, checkpoint)
                        && timesMs[bin] <= checkpoint.timeMs()
                ? place.sinkOffsets()
                : checkpoint.sinkOffsets();
    }

    /// See [Mark.Progress#timeMs].
    public long timeMs(int bin) {
        return timesMs[bin];
    }

    /// How many of the bin's records in a series are known to be acknowledged.
    public long records(int bin, int series) {
        return records[bin * width + series];
    }

    public int digest(int bin, int series) {
        return digests[bin * width + series];
    }

    /// The bin's counts and digests.
    public Cut cut(int bin) {
        Long[] counts = new Long[width];
        Integer[] known = new Integer[width];
        Arrays.setAll(counts, series -> records(bin, series));
        Arrays.setAll(known, series -> digest(bin, series));
        return new Cut(timeMs(bin), Arrays.asList(counts), Arrays.asList(known));
    }

    void add(Mark mark, BinSet valid) {
        valid.stream().forEach(bin -> places[bin] = mark.place());
        for (Mark.Progress progress : mark.progress()) {
            if (valid.contains(progress.bin())) {
                timesMs[progress.bin()] = progress.timeMs();
                for (Mark.Count count : progress.counts()) {
                    records[progress.bin() * width + all.of(count.channel(), count.strand())] = count.records();
                    digests[progress.bin() * width + all.of(count.channel(), count.strand())] = count.digest();
                }
            }
        }
    }

    void forget(int bin) {
        places[bin] = null;
        timesMs[bin] = 0;
        Arrays.fill(records, bin * width, (bin + 1) * width, 0);
        Arrays.fill(digests, bin * width, (bin + 1) * width, 0);
    }

    /// The fewest marks that add up to the same.
    List<Mark> store() {
        Map<Mark.Place, List<Integer>> byPlace = new LinkedHashMap<>();
        IntStream.range(0, places.length)
                .filter(bin -> places[bin] != null)
                .forEach(bin -> byPlace.computeIfAbsent(requireNonNull(places[bin]), _ -> new ArrayList<>())
                        .add(bin));
        return byPlace.entrySet().stream()
                .map(group -> Mark.of(
                        BinSet.of(group.getValue().stream().mapToInt(Integer::intValue)),
                        group.getKey(),
                        group.getValue().stream().map(this::progressOf).toList()))
                .toList();
    }

    private Mark.Progress progressOf(int bin) {
        return new Mark.Progress(
                bin,
                timesMs[bin],
                IntStream.range(0, width)
                        .filter(series -> records(bin, series) > 0)
                        .mapToObj(series -> Mark.Count.of(all, series, records(bin, series), digest(bin, series)))
                        .toList());
    }

    /// Replaces all that it has.
    void load(List<Mark> stored) {
        Arrays.fill(places, null);
        Arrays.fill(timesMs, 0);
        Arrays.fill(records, 0);
        Arrays.fill(digests, 0);
        stored.forEach(mark -> add(mark, mark.bins()));
    }
}
