package dev.tidewater.broker;

import dev.tidewater.broker.KafkaCalls.PartitionState;
import dev.tidewater.broker.KafkaCalls.View;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.apache.kafka.common.ElectionType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs beside Kafka. It marks the disk once the broker has caught up. At the active controller it also finds leaders
/// for the partitions that Kafka leaves without one.
final class Steward {
    private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    /// How long a partition waits for the replica that led it last. After a power cut, that one may have records
    /// that the others had not synced.
    private static final long GRACE_NS = Duration.ofSeconds(30).toNanos();

    private final Members members;
    private final Disk disk;
    private final Notice notice;
    private final Map<Partition, Long> leaderlessSinceNs = new HashMap<>();
    private boolean caughtUp;

    Steward(Members members, Disk disk, Notice notice) {
        this.members = members;
        this.disk = disk;
        this.notice = notice;
    }

    void start() {
        Thread.ofPlatform().daemon().name("tidewater-steward").start(() -> {
            try {
                while (true) {
                    Thread.sleep(INTERVAL);
                    try {
                        look();
                    } catch (IOException e) {
                        LOG.debug("Kafka or a peer did not answer", e);
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void look() throws IOException {
        int self = members.self();
        if (!caughtUp) {
            caughtUp = markIfCaughtUp(KafkaCalls.view(members.brokers().get(self)));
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
        int self = members.self();
        boolean inSync = view.live().contains(self)
                && view.on(self).stream().allMatch(state -> state.inSync().contains(self));
        if (inSync && !disk.isTrusted()) {
            disk.trust();
        }
        return inSync;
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
        NavigableMap<Integer, Report> reports =
                Poll.each(view.live(), id -> members.peer(id).report());
        if (reports.size() < view.live().size()) {
            return List.of();
        }
        NavigableMap<Integer, List<LogEnd>> ends = CatchUp.ends(members, partitions, reports);
        List<Partition> safe = new ArrayList<>();
        List<String> doubts = new ArrayList<>();
        for (int i = 0; i < partitions.size(); i++) {
            Partition partition = partitions.get(i);
            int at = i;
            List<LogEnd> copies = ends.entrySet().stream()
                    .filter(each -> partition.replicas().contains(each.getKey()))
                    .map(each -> each.getValue().get(at))
                    .toList();
            try {
                CatchUp.demandWitnesses(partition, reports);
                demandAlike(partition, copies);
                LOG.warn(
                        "{} has had no leader for too long. Electing one of its replicas that end at offset {}.",
                        partition.name(),
                        copies.getFirst().offset());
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

    private static void demandAlike(Partition partition, List<LogEnd> copies) throws NotYet {
        if (copies.isEmpty() || !copies.stream().allMatch(copies.getFirst()::holdsTheSameAs)) {
            throw new NotYet(
                    "%s has no leader, and the copies that are up differ or are none. Start the rest of brokers %s."
                            .formatted(partition.name(), partition.replicas()));
        }
    }
}
