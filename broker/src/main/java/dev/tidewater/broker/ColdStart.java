package dev.tidewater.broker;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// The rule by which a controller may start while the others have no quorum without it.
///
/// Raft trusts a voter to have all that it ever acknowledged. Here any disk may have gone back, so the voters compare
/// their logs first. Whichever two then run, one of them has the longest, and Raft elects that one.
final class ColdStart {
    private ColdStart() {}

    /// @param clusterId empty if this broker is to found the cluster
    /// @param longest the voter with the longest metadata log
    /// @param reports those of this cluster's brokers
    record Go(Optional<String> clusterId, int longest, NavigableMap<Integer, Report> reports) {}

    /// @param heard by broker, with this one's own
    static Go decide(int self, int voters, NavigableMap<Integer, Report> heard) throws NotYet {
        Report own = requireNonNull(heard.get(self));
        Optional<String> clusterId = clusterId(own, heard);
        NavigableMap<Integer, Report> reports = new TreeMap<>(heard);
        reports.values()
                .removeIf(report -> report.clusterId() != null && !clusterId.equals(Optional.of(report.clusterId())));
        NavigableMap<Integer, Report> present = reports.headMap(voters, false);
        List<Integer> absent = IntStream.range(0, voters)
                .filter(id -> !present.containsKey(id))
                .boxed()
                .toList();
        if (self >= voters) {
            throw new NotYet("The controllers, which are the first " + voters + " brokers, have no leader.");
        }
        Optional<String> doubt = doubt(absent, present);
        if (doubt.isPresent()) {
            throw absent.stream().anyMatch(heard::containsKey) ? strangers(heard) : NotYet.without(absent, doubt.get());
        }
        if (clusterId.isEmpty() && self != 0) {
            throw new NotYet("Every disk is empty, so broker 0 is to found a new cluster.");
        }
        int longest = longest(present);
        Report best = requireNonNull(present.get(longest));
        for (var other : reports.tailMap(voters, true).entrySet()) {
            if (other.getValue().metadata().isAheadOf(best.metadata())
                    && !other.getValue().isLevelWith(best)) {
                throw new NotYet(
                        "Broker %d has later metadata than any controller, so their disks are all empty or old. Mount or restore one of them."
                                .formatted(other.getKey()));
            }
        }
        if (best.metadata().isAheadOf(own.metadata())) {
            demandTurn(self, longest, present);
        }
        if (voters > 1 && present.values().stream().filter(Report::running).count() == voters - 1) {
            throw new NotYet("The other controllers run, and are to elect a leader between them first.");
        }
        return new Go(clusterId, longest, reports);
    }

    private static Optional<String> clusterId(Report own, NavigableMap<Integer, Report> heard) throws NotYet {
        List<String> known = heard.values().stream()
                .map(Report::clusterId)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (own.clusterId() == null && known.size() > 1) {
            throw strangers(heard);
        }
        return Optional.ofNullable(own.clusterId()).or(() -> known.stream().findFirst());
    }

    private static NotYet strangers(NavigableMap<Integer, Report> heard) {
        Map<Integer, String> ids = new TreeMap<>();
        heard.forEach((id, report) -> ids.put(id, Objects.requireNonNullElse(report.clusterId(), "empty")));
        return new NotYet("The brokers' disks are of different clusters: " + ids
                + ". Mount the right disks, or empty those of the cluster that you do not want.");
    }

    /// Why the voters that answer cannot do without the others. Every acknowledged record was on two disks, so two of
    /// three have it all unless one of them has gone back.
    private static Optional<String> doubt(List<Integer> absent, NavigableMap<Integer, Report> present) {
        if (absent.isEmpty()) {
            return Optional.empty();
        }
        if (present.size() <= absent.size()) {
            return Optional.of("one disk cannot tell whether it is the latest");
        }
        return distrust(present)
                .or(() -> Optional.of(
                                "brokers %s did not stop together, so the one that stopped first cannot vouch for the other's disk"
                                        .formatted(present.keySet()))
                        .filter(_ -> !present.firstEntry()
                                .getValue()
                                .isLevelWith(present.lastEntry().getValue())));
    }

    /// Names a broker whose disk cannot stand in for an absent one.
    static Optional<String> distrust(Map<Integer, Report> present) {
        return present.entrySet().stream()
                .filter(each -> !each.getValue().trusted())
                .map(each -> "the disk of broker %d %s"
                        .formatted(
                                each.getKey(),
                                each.getValue().clusterId() == null
                                        ? "is empty"
                                        : "is a copy, or has not been seen to catch up"))
                .findFirst();
    }

    private static int longest(NavigableMap<Integer, Report> reports) {
        return reports.entrySet().stream()
                .reduce((a, b) -> b.getValue().metadata().isAheadOf(a.getValue().metadata()) ? b : a)
                .orElseThrow()
                .getKey();
    }

    /// Of two voters that are behind, only one may run, or they could elect each other.
    private static void demandTurn(int self, int longest, NavigableMap<Integer, Report> present) throws NotYet {
        NavigableMap<Integer, Report> behind = new TreeMap<>(present);
        behind.remove(longest);
        if (longest(behind) != self || behind.values().stream().anyMatch(Report::running)) {
            throw new NotYet("Broker %d has later metadata, and is to elect a leader with the third controller first."
                    .formatted(longest));
        }
    }
}
