package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.model.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `tidewater load report`.
@Command(name = "report", description = "Adds up latency logs from any number of machines, and prints them by phase.")
public final class ReportCommand implements Callable<Integer> {
    private static final Pattern PHASE = Pattern.compile("([^=]+)=(\\d{1,12})\\.\\.(\\d{1,12})");
    /// No run lasts so many seconds, and every Unix time is later.
    private static final long UNIX_TIMES_FROM = 1_000_000_000;

    @Parameters(arity = "1..*", paramLabel = "LOG", description = "Files that `load --log` wrote.")
    private List<Path> logs = new ArrayList<>();

    @Option(
            names = "--phase",
            paramLabel = "NAME=FROM..TO",
            description = "Seconds from the start of the logs, or Unix times. Repeatable. Default: the whole run.")
    private List<String> phases = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "OUTPUT", description = "Prints one output second by second, as CSV.")
    private String series = "";

    @Option(
            names = "--json",
            description = "Prints how many records had each latency in each phase, and each output's seconds.")
    private boolean json;

    /// One output's latencies in one phase, as counts by microseconds.
    private record Counts(String phase, String output, Map<Long, Long> counts) {}

    private record Seconds(String output, List<Latencies.Point> points) {}

    @Override
    public Integer call() throws IOException {
        if (json && !series.isEmpty()) {
            throw new IllegalArgumentException("--json has every output's seconds, so leave out --seconds.");
        }
        Latencies latencies = Latencies.read(logs);
        Latencies.Phase whole = latencies.whole();
        List<Latencies.Phase> chosen = phases.isEmpty()
                ? List.of(whole)
                : phases.stream().map(text -> parse(text, whole.from())).toList();
        if (json) {
            System.out.println(json(latencies, chosen));
        } else if (series.isEmpty()) {
            System.out.print(latencies.table(chosen));
        } else if (latencies.names().contains(series)) {
            System.out.println("unix_second,records,p50_ms,p99_ms,max_ms");
            latencies
                    .points(series)
                    .forEach(point -> System.out.println(point.second() + "," + point.count() + "," + point.p50Ms()
                            + "," + point.p99Ms() + "," + point.maxMs()));
        } else {
            throw new IllegalArgumentException("the logs hold " + latencies.names() + ", but not '" + series + "'");
        }
        return 0;
    }

    static String json(Latencies latencies, List<Latencies.Phase> phases) {
        List<Counts> counts = phases.stream()
                .flatMap(phase -> latencies.names().stream()
                        .map(name -> new Counts(phase.name(), name, latencies.counts(name, phase))))
                .toList();
        List<Seconds> seconds = latencies.names().stream()
                .map(name -> new Seconds(name, latencies.points(name)))
                .toList();
        return new String(Json.write(Map.of("phases", counts, "seconds", seconds)), UTF_8);
    }

    static Latencies.Phase parse(String text, long start) {
        Matcher parts = PHASE.matcher(text);
        if (!parts.matches() || Long.parseLong(parts.group(2)) >= Long.parseLong(parts.group(3))) {
            throw new IllegalArgumentException("'" + text + "' is not a phase such as steady=10..40");
        }
        long from = Long.parseLong(parts.group(2));
        long base = from < UNIX_TIMES_FROM ? start : 0;
        return new Latencies.Phase(parts.group(1), base + from, base + Long.parseLong(parts.group(3)));
    }
}
