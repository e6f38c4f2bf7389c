package dev.tidewater.broker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// The rule by which the longest copy of a log that can be seen is taken for the whole of it.
///
/// Every acknowledged record was on two disks, and nothing on a disk proves that it has not gone back. So every
/// replica must answer, with a disk that is not known to be bad: one that has gone back unseen then leaves a good
/// one. An operator alone can give up what a broker held.
final class Witnesses {
    private Witnesses() {}

    /// @param logs the brokers that are to hold each log
    /// @param reports of the brokers that answer
    static void demand(Collection<List<Integer>> logs, Map<Integer, Report> reports) throws NotYet {
        NavigableSet<Integer> needed = new TreeSet<>();
        logs.forEach(needed::addAll);
        needed.removeIf(
                id -> reports.containsKey(id) && requireNonNull(reports.get(id)).lack() == null);
        reports.values().forEach(report -> needed.removeAll(report.waived()));
        if (!needed.isEmpty()) {
            throw new NotYet(explain(needed, reports));
        }
    }

    /// Two controllers ran until the end, so two disks have the latest metadata. If only one has, another is empty or
    /// old, and the third lagged. Nothing then shows that the first is not old too.
    ///
    /// @param longest the controller with the latest metadata
    static void demandSecond(int longest, int voters, Map<Integer, Report> reports) throws NotYet {
        Report latest = requireNonNull(reports.get(longest));
        NavigableSet<Integer> behind = new TreeSet<>();
        for (int id = 0; id < voters; id++) {
            Report report = reports.get(id);
            if (report == null || report.stoppedBefore(latest)) {
                behind.add(id);
            }
        }
        if (behind.size() > 1
                && reports.values().stream().allMatch(each -> Collections.disjoint(each.waived(), behind))) {
            List<Integer> stuck = behind.stream()
                    .filter(id -> reports.containsKey(id)
                            && requireNonNull(reports.get(id)).running())
                    .toList();
            if (latest.running() && !stuck.isEmpty()) {
                throw new NotYet(
                        "Brokers %s run, but have not got the latest metadata from broker %d. If that lasts, check the network between them, and restart brokers %1$s."
                                .formatted(stuck, longest));
            }
            throw new NotYet("Only broker %d has the latest metadata, so one of brokers %s has an empty or old disk. "
                            .formatted(longest, behind)
                    + explain(behind, reports));
        }
    }

    private static String explain(NavigableSet<Integer> needed, Map<Integer, Report> reports) {
        List<String> facts = new ArrayList<>();
        List<Integer> absent =
                needed.stream().filter(id -> !reports.containsKey(id)).toList();
        if (!absent.isEmpty()) {
            facts.add("Brokers %s do not answer.".formatted(absent));
        }
        reports.forEach((id, report) -> {
            if (needed.contains(id) && report.lack() != null) {
                facts.add("The disk of broker %d %s.".formatted(id, report.lack()));
            }
        });
        facts.add(advise(needed));
        return String.join(" ", facts);
    }

    private static String advise(NavigableSet<Integer> needed) {
        return "They may hold the only copy of acknowledged records, so start them on their own disks."
                + " If you cannot, 'tidewater go-on-without "
                + needed.stream().map(String::valueOf).collect(joining(" "))
                + "' gives up whatever only they have.";
    }
}
