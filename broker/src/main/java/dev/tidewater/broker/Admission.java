package dev.tidewater.broker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.broker.KafkaCalls.PartitionState;
import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.broker.KafkaCalls.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import kafka.tools.StorageTool;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/// Keeps Kafka from starting until this disk can do no harm. Any disk may be empty or old, and only the other brokers
/// can tell, so every start goes through here.
final class Admission {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Members members;
    private final Disk disk;
    private final Door door;
    private final Path settingsFile;
    /// The partitions that have been caught up since the last wait. A leader that still runs may add to them for ever,
    /// but whatever is acknowledged without this broker also keeps Kafka from electing it.
    private final Set<Partition> compared = new HashSet<>();
    /// The leader's log as it was when last seen to be live, or when first seen.
    private @Nullable Quorum seen;

    private boolean formatted;

    Admission(Members members, Disk disk, Door door, Path settingsFile) {
        this.door = door;
        this.members = members;
        this.disk = disk;
        this.settingsFile = settingsFile;
    }

    void await(Notice notice) throws IOException, InterruptedException {
        while (true) {
            try {
                if (attempt()) {
                    notice.withdraw();
                    return;
                }
            } catch (NotYet e) {
                compared.clear();
                notice.post(String.valueOf(e.getMessage()));
            } catch (IOException | KafkaException e) {
                notice.post("Cannot compare this disk with the other brokers': " + e);
            }
            Thread.sleep(POLL);
        }
    }

    /// Returns false if it has to be repeated. Copying may take long, so all is judged again afterwards.
    private boolean attempt() throws NotYet, IOException, InterruptedException {
        Optional<Quorum> quorum = KafkaCalls.latestQuorum(members);
        return quorum.isPresent() ? isLive(quorum.get()) && join(quorum.get()) : startCold();
    }

    /// Whether the others have committed something new without this broker. Both of them then have all the metadata
    /// that it ever acknowledged. A leader that has just woken from a pause says that it leads, but cannot commit.
    private boolean isLive(Quorum now) {
        boolean sameLeader = seen != null && seen.epoch() == now.epoch();
        boolean live = sameLeader && now.committed() > requireNonNull(seen).end();
        if (live || !sameLeader) {
            seen = now;
        }
        return live;
    }

    /// Once the cluster has fenced this broker, Kafka has it catch up on each partition with a leader before it counts.
    private boolean join(Quorum quorum) throws NotYet, IOException, InterruptedException {
        int leader = quorum.leader();
        View view = KafkaCalls.view(members.brokers().get(leader));
        String own = disk.clusterId();
        if (own != null && !own.equals(view.clusterId())) {
            throw new NotYet(
                    "This disk is of cluster %s, and the other brokers run cluster %s. Mount the right disks, or empty those of the cluster that you do not want."
                            .formatted(own, view.clusterId()));
        }
        if (view.live().contains(members.self())) {
            throw new NotYet("The cluster still counts on an earlier process of this broker.");
        }
        keepLack(members.peer(leader).reached().judge(members.self(), members.voters(), door.report()));
        keepLack(quorum.reached().judge(members.self(), members.voters(), door.report()));
        for (Reached seen :
                Poll.each(members.voterIds(), id -> members.peer(id).lastSeen()).values()) {
            keepLack(seen.judge(members.self(), members.ids().size(), door.report()));
        }
        format(view.clusterId());
        // The marker would have Kafka count on this disk, which may have lost records since.
        disk.forgetCleanShutdown();
        // An answer's partitions may be older than its brokers, and still name this one as their leader.
        List<Partition> leaderless = view.on(members.self()).stream()
                .filter(state -> !state.led() || state.leader() == members.self())
                .map(PartitionState::partition)
                .toList();
        if (leaderless.isEmpty()) {
            return true;
        }
        NavigableMap<Integer, Report> reports = reports();
        reports.values()
                .removeIf(report ->
                        report.clusterId() != null && !view.clusterId().equals(report.clusterId()));
        return !catchUp(leaderless, reports);
    }

    /// Returns whether anything was copied.
    private boolean catchUp(List<Partition> partitions, Map<Integer, Report> reports)
            throws NotYet, IOException, InterruptedException {
        List<Partition> rest = partitions.stream()
                .filter(partition -> !compared.contains(partition))
                .toList();
        boolean copied = CatchUp.run(members, disk, rest, reports);
        compared.addAll(rest);
        return copied;
    }

    /// Formatting would make an empty folder look like any other, and Kafka an old one.
    private void keepLack(Report own) throws IOException {
        String lack = own.lack();
        if (lack != null && disk.caughtUp().lack().isEmpty()) {
            disk.caughtUp().deny(lack.equals(Report.EMPTY) ? "was empty, and has not caught up" : lack);
        }
    }

    private boolean startCold() throws NotYet, IOException, InterruptedException {
        NavigableMap<Integer, Report> reports = reports();
        int longest =
                ColdStart.gather(members.self(), members.voters(), reports).longest();
        Reached reached = members.peer(longest).reached();
        reports.replaceAll((id, report) -> reached.judge(id, members.voters(), report));
        ColdStart.Go go = ColdStart.decide(members.self(), members.voters(), reports);
        if (!ColdStart.isNew(go.reports())) {
            keepLack(requireNonNull(reports.get(members.self())));
        }
        format(go.clusterId().orElseGet(() -> Uuid.randomUuid().toString()));
        List<Partition> mine = members.peer(go.longest()).partitions().stream()
                .filter(partition -> partition.replicas().contains(members.self()))
                .toList();
        if (catchUp(mine, go.reports())) {
            return false;
        }
        skipForgottenElections(go.reports());
        return true;
    }

    /// This broker may have voted or led in an epoch that its disk does not remember. It must not vote there again,
    /// and Kafka halts if it is told that it leads.
    private void skipForgottenElections(Map<Integer, Report> reports) throws IOException {
        int latest = reports.values().stream().mapToInt(Report::election).max().orElseThrow();
        if (latest > disk.metadata().election()) {
            disk.metadata().skipToElection(latest + 1, members.voterIds());
        }
    }

    private NavigableMap<Integer, Report> reports() throws IOException {
        NavigableMap<Integer, Report> reports =
                Poll.each(members.ids(), id -> members.peer(id).report());
        door.waivers().endForThoseBack(reports);
        reports.put(members.self(), door.report());
        return reports;
    }

    private void format(String clusterId) {
        String[] words = {"format", "--ignore-formatted", "--cluster-id=" + clusterId, "--config=" + settingsFile};
        if (!formatted && StorageTool.execute(words, System.out) != 0) {
            throw new IllegalStateException("cannot format " + disk.logDirs());
        }
        formatted = true;
    }
}
