package dev.tidewater.broker;

import dev.tidewater.broker.KafkaCalls.PartitionState;
import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.broker.KafkaCalls.View;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.ElectionType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs beside Kafka. It marks the disk once the broker has caught up, and ends waivers that have served. At the
/// active controller it also finds leaders for the partitions that Kafka leaves without one, and notes a [Stall].
final class Steward {
    private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    /// How long Kafka's own elections get.
    private static final long GRACE_NS = Duration.ofSeconds(5).toNanos();

    private final Members members;
    private final Disk disk;
    private final Waivers waivers;
    private final LastSeen lastSeen;
    private final Notice notice;
    private final Map<Partition, Long> leaderlessSinceNs = new HashMap<>();
    private boolean caughtUp;

    Steward(Members members, Disk disk, Waivers waivers, LastSeen lastSeen, Notice notice) {
        this.lastSeen = lastSeen;
        this.waivers = waivers;
        this.members = members;
        this.disk = disk;
        this.notice = notice;
    }

    void start() {
        repeat(this::look);
        if (members.self() < members.voters()) {
            // On a thread of its own, since the other calls hang while there is no quorum.
            Stall stall = new Stall(disk);
            repeat(() -> stall.observe(KafkaCalls.quorum(members.doors().get(members.self()))));
            repeat(this::watchCopies);
        }
    }

    private static void repeat(Routine.Task task) {
        Routine.start("tidewater-steward", INTERVAL, task);
    }

    private void watchCopies() throws IOException {
        Optional<Quorum> quorum = KafkaCalls.latestQuorum(members);
        if (quorum.isPresent()) {
            lastSeen.observe(
                    quorum.get(),
                    Poll.each(members.otherIds(), id -> members.peer(id).syncedEnd()));
        }
    }

    private void look() throws IOException {
        int self = members.self();
        if (!caughtUp) {
            caughtUp = markIfCaughtUp(KafkaCalls.view(members.brokers().get(self)));
        }
        if (!waivers.brokers().isEmpty()) {
            endWaivers();
        }
        if (self < members.voters()
                && KafkaCalls.quorum(members.doors().get(self)).isPresent()) {
            findLeaders(KafkaCalls.view(members.brokers().get(self)));
        } else {
            leaderlessSinceNs.clear();
            notice.withdraw();
        }
    }

    private boolean markIfCaughtUp(View view) throws IOException {
        boolean inSync = view.isInSync(members.self());
        if (inSync) {
            disk.caughtUp().confirm();
        }
        return inSync;
    }

    /// They have served once no partition is left that could get a leader, or that a dead broker still seems to lead.
    private void endWaivers() throws IOException {
        Set<Integer> waived = waivers.brokers();
        View view = KafkaCalls.view(members.brokers().get(members.self()));
        NavigableMap<Integer, Report> reports = reports(view);
        waivers.endForThoseBack(reports);
        boolean allLed =
                view.live().stream().flatMap(id -> view.on(id).stream()).allMatch(PartitionState::led);
        if (allLed
                && reports.keySet().equals(view.live())
                && reports.values().stream().allMatch(Report::running)) {
            waivers.end(waived);
        }
    }

    private NavigableMap<Integer, Report> reports(View view) {
        return Poll.each(view.live(), id -> members.peer(id).report());
    }

    private void findLeaders(View view) throws IOException {
        List<Partition> leaderless = view.partitions().stream()
                .filter(state -> !state.led())
                .map(PartitionState::partition)
                .toList();
        leaderlessSinceNs.keySet().retainAll(Set.copyOf(leaderless));
        leaderless.forEach(partition -> leaderlessSinceNs.putIfAbsent(partition, System.nanoTime()));
        InetSocketAddress controller = members.doors().get(members.self());
        // This is Kafka's own choice, which for a broker with a new disk it would make only after five minutes.
        KafkaCalls.elect(controller, ElectionType.PREFERRED, leaderless);
        List<Partition> overdue = leaderless.stream()
                .filter(partition -> System.nanoTime() - leaderlessSinceNs.getOrDefault(partition, 0L) > GRACE_NS)
                .toList();
        if (overdue.isEmpty()) {
            notice.withdraw();
        } else {
            KafkaCalls.elect(controller, ElectionType.UNCLEAN, safeToElect(overdue, view));
        }
    }

    /// Kafka calls the election unclean, and takes any live replica. So all of those must have the longest log.
    private List<Partition> safeToElect(List<Partition> partitions, View view) throws IOException {
        NavigableMap<Integer, Report> reports = reports(view);
        if (reports.size() < view.live().size()) {
            return List.of();
        }
        List<String> doubts = new ArrayList<>();
        List<Partition> witnessed = new ArrayList<>();
        for (Partition partition : partitions) {
            try {
                Witnesses.demand(List.of(partition.replicas()), reports);
                witnessed.add(partition);
            } catch (NotYet e) {
                doubts.add(partition.name() + " has no leader. " + e.getMessage());
            }
        }
        NavigableMap<Integer, List<LogEnd>> ends = CatchUp.ends(members, witnessed, reports);
        List<Partition> safe = new ArrayList<>();
        for (int i = 0; i < witnessed.size(); i++) {
            Partition partition = witnessed.get(i);
            Map<Integer, LogEnd> copies = new TreeMap<>();
            for (var each : ends.entrySet()) {
                copies.put(each.getKey(), each.getValue().get(i));
            }
            copies.keySet().retainAll(partition.replicas());
            try {
                demandAlike(partition, copies);
                LOG.warn(
                        "{} has no leader. Electing one of brokers {}, whose copies are alike.",
                        partition.name(),
                        copies.keySet());
                safe.add(partition);
            } catch (NotYet e) {
                doubts.add(String.valueOf(e.getMessage()));
            }
        }
        if (!doubts.isEmpty()) {
            notice.post(doubts.getFirst());
        }
        return safe;
    }

    private static void demandAlike(Partition partition, Map<Integer, LogEnd> copies) throws NotYet {
        LogEnd longest = copies.values().stream()
                .reduce((a, b) -> b.isAheadOf(a) ? b : a)
                .orElseThrow(() -> new NotYet("%s has no leader. Start one of brokers %s."
                        .formatted(partition.name(), partition.replicas())));
        List<Integer> behind = copies.entrySet().stream()
                .filter(each -> !each.getValue().holdsTheSameAs(longest))
                .map(Map.Entry::getKey)
                .toList();
        if (!behind.isEmpty()) {
            throw new NotYet("%s has no leader, and its copies differ. Restart brokers %s, which then copy the longest."
                    .formatted(partition.name(), behind));
        }
    }
}
