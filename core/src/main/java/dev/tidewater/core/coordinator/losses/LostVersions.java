package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Stage;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/// Works out when versions begin in a lane that may have lost their records. See `journal/lost-upgrades.md`.
final class LostVersions {
    /// By number, with the earliest time that anyone has for each. No lane begins one before the time of its order.
    private final NavigableMap<Integer, JobVersion> ordered = new TreeMap<>();

    private final long presentMs;

    /// @param listed what the cluster's ledger and the logbook know
    /// @param presents each lane's footing before the rollback
    LostVersions(Stream<JobVersion> listed, Collection<Footing> presents, long presentMs) {
        this.presentMs = presentMs;
        Stream.concat(listed, presents.stream().flatMap(LostVersions::knownTo))
                .forEach(version -> ordered.merge(
                        version.number(), version, (one, other) -> one.fromMs() <= other.fromMs() ? one : other));
    }

    /// The versions that some of a lane's bins lack as they start again.
    ///
    /// An exchange gets from the leader those that all its bins lack, unless a sender has forgotten their times.
    ///
    /// @param senders where the lanes that send to it start
    List<JobVersion> lackedBy(Footing start, Footing present, List<Footing> senders) {
        IntSummaryStatistics known =
                start.checkpoints().mapToInt(LostVersions::newestIn).summaryStatistics();
        int firstFromLeader = senders.stream()
                .flatMap(sender ->
                        sender.of(Stage.HOUSEKEEPING_BIN).versions().stream().limit(1))
                .mapToInt(JobVersion::number)
                .reduce(known.getMax() + 1, Math::max);
        return ordered.tailMap(known.getMin(), false).values().stream()
                .filter(version -> senders.isEmpty() || version.number() < firstFromLeader)
                .filter(version -> start.checkpoints().noneMatch(each -> skips(each, version.number())))
                .map(version -> timed(version, start, present))
                .toList();
    }

    /// Whether a checkpoint awaits a later version, which has replaced this one before it began.
    private static boolean skips(Checkpoint checkpoint, int number) {
        return checkpoint.versions().stream()
                .filter(each -> each.number() >= number)
                .limit(1)
                .anyMatch(next -> next.number() > number && next.fromMs() > checkpoint.timeMs());
    }

    /// A lane has one time for each version. It keeps the one that it had, unless a leap had put that in the future.
    private JobVersion timed(JobVersion version, Footing start, Footing present) {
        long untouchedMs = start.checkpoints()
                .filter(each -> newestIn(each) < version.number())
                .mapToLong(each -> each.latestMs() + 1)
                .reduce(0, Math::max);
        return Stream.concat(knownTo(start), knownTo(present).filter(each -> each.fromMs() <= presentMs))
                .filter(each -> each.number() == version.number())
                .findFirst()
                .orElse(version.notBefore(untouchedMs));
    }

    private static Stream<JobVersion> knownTo(Footing footing) {
        return footing.checkpoints().flatMap(each -> each.versions().stream());
    }

    private static int newestIn(Checkpoint checkpoint) {
        return JobVersion.newestOf(checkpoint.versions()).number();
    }
}
