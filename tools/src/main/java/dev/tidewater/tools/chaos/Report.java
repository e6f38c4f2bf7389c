package dev.tidewater.tools.chaos;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidewater.tools.verify.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/// What a run did and found.
///
/// @param doubtful the sends that failed, so that the producer cannot tell whether they were saved
/// @param received the check of what the live consumers got
record Report(
        List<Outage> faults,
        long sent,
        long acknowledged,
        long doubtful,
        Verdict received,
        Map<Promise, List<String>> broken) {
    private static final int SHOWN = 5;

    /// A fault, and the longest wait for a score among the events that were due while it lasted.
    record Outage(Fault fault, long waitMs) {}

    boolean passed() {
        return broken.isEmpty();
    }

    /// For people. The last line starts with `PASSED` or `FAILED`.
    String text() {
        StringBuilder text = new StringBuilder(faults.isEmpty() ? "" : outages());
        text.append(line("%,14d inputs sent, %,d acknowledged, %,d in doubt", sent, acknowledged, doubtful));
        received.outputs().forEach((topic, count) -> text.append(line("%,14d received and equal in %s", count, topic)));
        text.append(line(
                "%,14d tenures; %,d handoffs, of which %,d fell back%n",
                received.tenures(), received.handoffs(), received.fellBack()));
        for (Promise promise : Promise.values()) {
            List<String> findings = broken.getOrDefault(promise, List.of());
            text.append(line("%-7s%s", findings.isEmpty() ? "kept" : "BROKEN", promise.text));
            findings.stream().limit(SHOWN).forEach(finding -> text.append(line("         %s", finding)));
            text.append(findings.size() > SHOWN ? line("         and %d more", findings.size() - SHOWN) : "");
        }
        return text
                + (passed() ? "PASSED" : "FAILED")
                + (faults.isEmpty() ? "" : " after " + faults.size() + " faults");
    }

    private String outages() {
        StringBuilder text = new StringBuilder(line("%-26s %6s   %s", "fault", "count", "longest wait for a score"));
        text.append(line("%-26s %6s %11s %11s", "", "", "median", "worst"));
        faults.stream()
                .collect(groupingBy(Outage::fault, TreeMap::new, toList()))
                .forEach((fault, outages) -> text.append(row(fault.toString(), outages)));
        return text + row("all", faults) + "\n";
    }

    private static String row(String name, List<Outage> outages) {
        List<Long> waits = outages.stream().map(Outage::waitMs).sorted().toList();
        return line("%-26s %6d %,8d ms %,8d ms", name, waits.size(), waits.get(waits.size() / 2), waits.getLast());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String line(String format, Object... values) {
        return String.format(Locale.ROOT, format, values) + "\n";
    }
}
