package dev.tidewater.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.History.Ending;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "owners", description = "Shows who owns each bin, from the ledger.")
final class OwnersCommand extends ClusterAction {
    /// What the bins on one line have in common.
    private record Line(int stage, int generation, String worker, String from, String to, String ending) {}

    @Option(
            names = "--history",
            description =
                    "Includes the tenures that have ended, for at least input-retention. With --bins, it shows where each began and ended within its millisecond.")
    boolean history;

    @Option(names = "--bins", paramLabel = "BINS", description = "Only these, such as 0-63,70.")
    @Nullable
    String bins;

    @Option(names = "--stage", paramLabel = "N", description = "The stage of those bins. Default: 0.")
    int stage;

    @Override
    void run(Operator operator) {
        if (bins == null && stage != 0) {
            throw misuse("--stage goes with --bins.");
        }
        List<Span> spans = bins == null
                ? operator.owners(history)
                : operator.owners(history, stage, parse("--bins", bins, Values::bins));
        if (json) {
            sayJsonLines(spans);
        } else {
            sayTable(spans);
        }
        if (history) {
            warnOfTrimmed(spans);
        }
    }

    /// A bin's first tenure starts at time 0.
    private void warnOfTrimmed(List<Span> spans) {
        Collection<Long> startsMs = spans.stream()
                .collect(toMap(span -> List.of(span.stage(), span.bin()), Span::fromMs, Math::min))
                .values();
        startsMs.stream()
                .filter(startMs -> startMs > 0)
                .max(Long::compare)
                .ifPresent(wholeMs -> progress()
                        .println("The ledgers have been trimmed, so some tenures that ended by " + Times.text(wholeMs)
                                + " are not listed."));
    }

    private void sayTable(List<Span> spans) {
        Map<Line, List<Integer>> lines = new LinkedHashMap<>();
        for (Span span : spans) {
            String ending = span.ending() == null ? "" : Values.word(span.ending());
            Line line = new Line(
                    span.stage(),
                    span.generation(),
                    span.worker(),
                    Times.text(span.fromMs()) + place(span, span.fromOrdinals(), span.fromExact()),
                    Times.text(span.toMs()) + place(span, span.toOrdinals(), span.toExact()),
                    ending);
            lines.computeIfAbsent(line, _ -> new ArrayList<>()).add(span.bin());
        }
        Table table = new Table("STAGE", "WORKER", "GENERATION", "FROM", "TO", "ENDED", "BINS");
        lines.forEach((line, bins) -> table.row(
                line.stage,
                line.worker,
                line.generation,
                line.from,
                line.to,
                line.ending,
                BinSet.of(bins.stream().mapToInt(Integer::intValue))));
        say(table.toString());
        if (showsPlaces()) {
            progress().println("After each time, # gives the bin's next ordinal in the rejects and in each sink.");
        } else if (spans.stream().anyMatch(span -> span.ending() == Ending.FENCED || span.fellBack())) {
            progress().println("Some tenures may have ended within a millisecond. Add --bins to see where.");
        }
    }

    /// Each bin has places of its own, so they would take a line for every tenure of the job.
    private boolean showsPlaces() {
        return history && bins != null;
    }

    /// Where a cut lies within its millisecond.
    private String place(Span span, @Nullable List<Long> ordinals, boolean isExact) {
        return !showsPlaces() || ordinals == null
                ? ""
                : ordinals.stream()
                        .limit(span.sinks())
                        .map(String::valueOf)
                        .collect(joining(",", " #", isExact ? "" : " or later"));
    }
}
