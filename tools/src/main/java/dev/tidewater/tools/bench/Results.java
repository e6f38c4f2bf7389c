package dev.tidewater.tools.bench;

import dev.tidewater.core.model.Json;
import dev.tidewater.node.worker.MemoryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/// The results of a benchmark's runs so far, which any thread may publish as files and as a scoreboard.
final class Results {
    private static final int REPORT_VERSION = 1;

    /// What `results.json` holds.
    private record Report(int version, int processors, long memoryBytes, String java, List<Result> results) {}

    private final List<Result> results = new CopyOnWriteArrayList<>();

    void add(Result result) {
        results.add(result);
    }

    int count() {
        return results.size();
    }

    boolean passed() {
        return results.stream().allMatch(result -> result.verdict().passed());
    }

    /// Does nothing if there are none.
    void publish(List<Case> cases, Path folder) throws IOException {
        if (results.isEmpty()) {
            return;
        }
        Report report = new Report(
                REPORT_VERSION,
                Runtime.getRuntime().availableProcessors(),
                MemoryPlan.machineBytes(),
                Runtime.version().toString(),
                results);
        Files.write(folder.resolve("results.json"), Json.write(report));
        for (Case spec : cases) {
            List<Result> timed = results.stream()
                    .filter(each ->
                            each.name().equals(spec.name) && !each.phases().isEmpty())
                    .toList();
            if (!timed.isEmpty()) {
                Files.writeString(folder.resolve(spec.name + ".svg"), Chart.of(spec.meaning, timed));
            }
        }
        System.err.println("Results and charts are in " + folder + ".");
        System.out.println(Scoreboard.of(cases, results));
    }
}
