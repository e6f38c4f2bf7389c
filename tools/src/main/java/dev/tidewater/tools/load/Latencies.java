package dev.tidewater.tools.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;

/// Latency logs added up, by series and by second of the wall clock. The series `scores` is the sum of its cohorts.
public final class Latencies {
    /// The seconds since the epoch from `from` up to, but not including, `to`.
    public record Phase(String name, long from, long to) {}

    /// The latencies of one series in one phase. All are 0 if nothing arrived.
    public record Summary(
            long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, double worstSecondP99Ms) {}

    /// One second of one series.
    public record Point(long second, long count, double p50Ms, double p99Ms, double maxMs) {}

    private final Map<String, NavigableMap<Long, Histogram>> series = new TreeMap<>();

    private Latencies() {}

    public static Latencies read(List<Path> logs) throws IOException {
        Latencies merged = new Latencies();
        for (Path log : logs) {
            try (HistogramLogReader reader = new HistogramLogReader(Files.newInputStream(log))) {
                int entries = 0;
                for (; reader.nextIntervalHistogram() instanceof Histogram entry; entries++) {
                    String tag = entry.getTag();
                    merged.add(tag, entry);
                    if (tag.contains(".")) {
                        merged.add(tag.substring(0, tag.indexOf('.')), entry);
                    }
                }
                if (entries == 0) {
                    throw new IOException(log + " holds no latencies");
                }
            }
        }
        return merged;
    }

    private void add(String name, Histogram entry) {
        series.computeIfAbsent(name, _ -> new TreeMap<>())
                .computeIfAbsent(entry.getStartTimeStamp() / 1000, _ -> LatencyLog.newHistogram())
                .add(entry);
    }

    public List<String> names() {
        return List.copyOf(series.keySet());
    }

    /// From the first second in which anything arrived to the last.
    public Phase whole() {
        var seconds = series.values().stream()
                .flatMap(each -> each.keySet().stream())
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return new Phase("all", seconds.getMin(), seconds.getMax() + 1);
    }

    public Summary summary(String name, Phase phase) {
        Histogram sum = LatencyLog.newHistogram();
        double worst = 0;
        for (Histogram second : seconds(name).subMap(phase.from(), phase.to()).values()) {
            sum.add(second);
            worst = Math.max(worst, ms(second, 99));
        }
        return new Summary(sum.getTotalCount(), ms(sum, 50), ms(sum, 99), ms(sum, 99.9), ms(sum, 100), worst);
    }

    /// How many records had each latency, in microseconds. Unlike percentiles, these add up over machines.
    public Map<Long, Long> counts(String name, Phase phase) {
        Map<Long, Long> counts = new TreeMap<>();
        for (Histogram second : seconds(name).subMap(phase.from(), phase.to()).values()) {
            second.recordedValues()
                    .forEach(each ->
                            counts.merge(each.getValueIteratedTo(), each.getCountAtValueIteratedTo(), Long::sum));
        }
        return counts;
    }

    /// The seconds in which something arrived, in order.
    public List<Point> points(String name) {
        return seconds(name).entrySet().stream()
                .map(each -> new Point(
                        each.getKey(),
                        each.getValue().getTotalCount(),
                        ms(each.getValue(), 50),
                        ms(each.getValue(), 99),
                        ms(each.getValue(), 100)))
                .toList();
    }

    /// A row for each series in each phase, in milliseconds.
    public String table(List<Phase> phases) {
        StringBuilder table = new StringBuilder("%-12s %-16s %12s %9s %9s %9s %9s %13s%n"
                .formatted("phase", "output", "records", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "worst 1s p99"));
        for (Phase phase : phases) {
            for (String name : names()) {
                Summary row = summary(name, phase);
                boolean repeatsScores = name.equals(Cohorts.STAYED)
                        && row.count() == summary(Output.SCORES.name(), phase).count();
                if (row.count() > 0 && !repeatsScores) {
                    table.append(String.format(
                            Locale.ROOT,
                            "%-12s %-16s %,12d %9.1f %9.1f %9.1f %9.1f %13.1f%n",
                            phase.name(),
                            name,
                            row.count(),
                            row.p50Ms(),
                            row.p99Ms(),
                            row.p999Ms(),
                            row.maxMs(),
                            row.worstSecondP99Ms()));
                }
            }
        }
        return table.toString();
    }

    private NavigableMap<Long, Histogram> seconds(String name) {
        return series.getOrDefault(name, new TreeMap<>());
    }

    private static double ms(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1000.0;
    }
}
