package dev.tidewater.tools.verify;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/// What a check found.
///
/// @param inputs the records of sources that the reference took, bad ones included
/// @param outputs for each sink, the records that equal the reference's
/// @param comparedFromMs for each sink whose earlier output was not compared, the logical time from which all was
/// @param forwards the records whose copy was found in their home lane
/// @param handoffs the tenures that were released, one for each bin
/// @param fellBack those of them that were not cut at an agreed time
/// @param trimmedLedgers the lanes whose older tenures could not be checked, since their ledgers no longer hold them
/// @param unjudged what it has had to take on trust of the job's tables
/// @param findings the first fault of each bin in each sink, earliest first
public record Verdict(
        long inputs,
        Map<String, Long> outputs,
        Map<String, Long> comparedFromMs,
        long forwards,
        long tenures,
        long handoffs,
        long fellBack,
        int trimmedLedgers,
        List<String> unjudged,
        List<Finding> findings) {
    private static final int SHOWN_FINDINGS = 10;

    public boolean passed() {
        return findings.isEmpty();
    }

    /// For people. The last line starts with `PASSED` or `FAILED`.
    public String report() {
        StringBuilder text = new StringBuilder(
                String.format(Locale.ROOT, "%,14d inputs, %,d of them forwarded%n", inputs, forwards));
        outputs.forEach((topic, count) ->
                text.append(String.format(Locale.ROOT, "%,14d equal in %s%s%n", count, topic, stretchOf(topic))));
        text.append(String.format(
                Locale.ROOT, "%,14d tenures; %,d handoffs, of which %,d fell back%n", tenures, handoffs, fellBack));
        if (trimmedLedgers > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "%,14d ledgers are trimmed, and tenures that had ended by then are not checked%n",
                    trimmedLedgers));
        }
        unjudged.forEach(what -> text.append("Not judged: ").append(what).append('\n'));
        findings.stream()
                .limit(SHOWN_FINDINGS)
                .forEach(finding -> text.append(finding).append('\n'));
        return text
                + (passed() ? "PASSED: " + claim() : "FAILED: " + findings.size() + " findings, the earliest first");
    }

    private String stretchOf(String topic) {
        Long fromMs = comparedFromMs.get(topic);
        return fromMs == null ? "" : ", from " + Instant.ofEpochMilli(fromMs) + " on";
    }

    private String claim() {
        if (tenures == 0) {
            return "these outputs equal the reference";
        }
        boolean isWhole = comparedFromMs.isEmpty();
        return "every output " + (isWhole ? "" : "from those times on ")
                + "equals the reference, and every bin had one owner at a time"
                + (trimmedLedgers > 0 ? " as far back as the ledgers reach" : "")
                + (isWhole ? "" : ". Earlier output was not compared");
    }

    /// Gathers the lanes' results, from any thread.
    static final class Builder {
        private final Map<String, Long> outputs = new TreeMap<>();
        private final Map<String, Long> comparedFromMs = new TreeMap<>();
        private final List<Finding> findings = new ArrayList<>();
        private final List<String> unjudged = new ArrayList<>();
        private long inputs;
        private long forwards;
        private long tenures;
        private long handoffs;
        private long fellBack;
        private int trimmedLedgers;
        private int differences;

        synchronized void add(Finding finding) {
            findings.add(finding);
        }

        /// For a finding that holds only if the reference computes what the job should have.
        synchronized void addDifference(Finding finding) {
            add(finding);
            differences++;
        }

        synchronized boolean hasOnlyDifferences() {
            return differences > 0 && differences == findings.size();
        }

        synchronized void unjudged(String what) {
            unjudged.add(what);
        }

        synchronized void inputs(long count) {
            inputs += count;
        }

        synchronized void outputs(String topic, long count) {
            outputs.merge(topic, count, Long::sum);
        }

        synchronized void comparedFrom(String topic, long timeMs) {
            comparedFromMs.merge(topic, timeMs, Math::max);
        }

        synchronized void forwards(long count) {
            forwards += count;
        }

        synchronized void tenures(long count) {
            tenures += count;
        }

        synchronized void handoff(boolean asAgreed) {
            handoffs++;
            fellBack += asAgreed ? 0 : 1;
        }

        synchronized void trimmedLedger() {
            trimmedLedgers++;
        }

        synchronized Verdict build() {
            List<Finding> ordered = findings.stream()
                    .distinct()
                    .sorted(Comparator.comparingLong(Finding::timeMs).thenComparing(Finding::where))
                    .toList();
            return new Verdict(
                    inputs,
                    new TreeMap<>(outputs),
                    new TreeMap<>(comparedFromMs),
                    forwards,
                    tenures,
                    handoffs,
                    fellBack,
                    trimmedLedgers,
                    List.copyOf(unjudged),
                    ordered);
        }
    }
}
