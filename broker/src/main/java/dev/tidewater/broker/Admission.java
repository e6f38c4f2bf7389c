package dev.tidewater.broker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.broker.KafkaCalls.PartitionState;
import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.broker.KafkaCalls.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/// Keeps Kafka from starting until this disk can do no harm. Any disk may be empty or old, and only the other brokers
/// can tell, so every start goes through here.
final class Admission {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Members members;
    private final Disk disk;
    private final Path settingsFile;
    /// The leader's log as it was when last seen to be live, or when first seen.
    private @Nullable Quorum seen;

    private boolean formatted;

    Admission(Members members, Disk disk, Path settingsFile) {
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
                notice.post(String.valueOf(e.getMessage()));
            } catch (IOException e) {
                notice.post("Cannot compare this disk with the other brokers': " + e);
            }
            Thread.sleep(POLL);
        }
    }

    /// Returns false if it has to be repeated. Copying may take long, so all is judged again afterwards.
    private boolean attempt() throws NotYet, IOException, InterruptedException {
        Optional<Quorum> quorum =
                Poll.each(
                                members.voterIds(),
                                id -> KafkaCalls.quorum(members.doors().get(id)))
                        .values()
                        .stream()
                        .flatMap(Optional::stream)
                        .max(Comparator.comparingInt(Quorum::epoch));
        return quorum.isPresent() ? isLive(quorum.get()) && join(quorum.get().leader()) : startCold();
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
    private boolean join(int leader) throws NotYet, IOException, InterruptedException {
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
        format(view.clusterId());
        List<PartitionState> mine = view.on(members.self());
        if (!mine.stream().map(PartitionState::partition).allMatch(disk::holds)) {
            disk.forgetCleanShutdown();
        }
        List<Partition> leaderless = mine.stream()
                .filter(state -> !state.led())
                .map(PartitionState::partition)
                .toList();
        if (!leaderless.isEmpty()) {
            NavigableMap<Integer, Report> reports = reports();
            reports.values()
                    .removeIf(report ->
                            report.clusterId() != null && !view.clusterId().equals(report.clusterId()));
            if (CatchUp.run(members, disk, leaderless, reports)) {
                return false;
            }
        }
        disk.distrust();
        return true;
    }

    private boolean startCold() throws NotYet, IOException, InterruptedException {
        ColdStart.Go go = ColdStart.decide(members.self(), members.voters(), reports());
        format(go.clusterId().orElseGet(() -> Uuid.randomUuid().toString()));
        List<Partition> mine = members.peer(go.longest()).partitions().stream()
                .filter(partition -> partition.replicas().contains(members.self()))
                .toList();
        if (CatchUp.run(members, disk, mine, go.reports())) {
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
        reports.put(members.self(), disk.report(false));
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
