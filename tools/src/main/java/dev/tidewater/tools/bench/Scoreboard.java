package dev.tidewater.tools.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/// The results as text: a table with every run's figure beside its target, and then a line `CASE figure=median` for
/// each, which scripts read.
final class Scoreboard {
    private static final String ROW = "%-16s %-38s %10s  %-11s %-7s %s";

    private final List<String> table =
            new ArrayList<>(List.of(ROW.formatted("case", "figure", "median", "target", "", "runs")));
    private final List<String> lines = new ArrayList<>();

    private Scoreboard() {}

    static String of(List<Case> cases, List<Result> results) {
        Scoreboard board = new Scoreboard();
        for (Case spec : cases) {
            results.stream()
                    .filter(result -> result.name().equals(spec.name))
                    .collect(groupingBy(Result::label, LinkedHashMap::new, toList()))
                    .forEach((label, runs) ->
                            board.add(label, label.equals(spec.name) ? spec.targets : List.of(), runs));
        }
        return String.join("\n", board.table) + "\n\n" + String.join("\n", board.lines);
    }

    private void add(String label, List<Case.Target> targets, List<Result> runs) {
        Map<String, List<Double>> figures = new LinkedHashMap<>();
        runs.forEach(run -> run.figures()
                .forEach((name, value) ->
                        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(value)));
        targets.forEach(target -> figures.putIfAbsent(target.figure(), List.of()));
        boolean verified = runs.stream().allMatch(run -> run.verdict().passed());
        figures.forEach((name, values) -> {
            Optional<Case.Target> target =
                    targets.stream().filter(each -> each.figure().equals(name)).findAny();
            String median = values.isEmpty() ? "none" : text(median(values));
            table.add(ROW.formatted(
                            label,
                            name,
                            median,
                            target.map(each -> (each.atMost() ? "<= " : ">= ") + text(each.limit()))
                                    .orElse(""),
                            target.map(each -> verified
                                                    && values.size() == runs.size()
                                                    && values.stream().allMatch(each::isMetBy)
                                            ? "met"
                                            : "MISSED")
                                    .orElse(""),
                            runs.size() == 1
                                    ? ""
                                    : values.stream().map(Scoreboard::text).collect(joining(" ")))
                    .stripTrailing());
            if (!values.isEmpty()) {
                lines.add(label + " " + name + "=" + median);
            }
        });
        lines.add(label + " verified=" + (verified ? 1 : 0));
    }

    private static double median(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }

    private static String text(double value) {
        return String.format(
                Locale.ROOT,
                value >= 1000 || value == Math.rint(value) ? "%.0f" : value >= 10 ? "%.1f" : "%.2f",
                value);
    }
}
