package dev.tidewater.core.coordinator.lanes;

import static dev.tidewater.core.model.JobVersion.newestOf;

import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.VersionSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What the leader knows of when the job's versions begin in each lane. That follows from the lane alone, so whatever a
/// checkpoint or any writer says of it is a fact.
final class LaneVersions {
    private final Layout layout;
    private final List<Lane> lanes;
    private final Map<LaneId, List<JobVersion>> reported = new HashMap<>();

    LaneVersions(Layout layout, List<Lane> lanes) {
        this.layout = layout;
        this.lanes = lanes;
    }

    /// Returns whether it is news. A writer that has been evicted may speak of records that the lane has lost since.
    boolean onReport(WorkerMessage.Upgraded report) {
        LaneId lane = report.lane();
        List<JobVersion> versions = report.versions();
        long writer = report.writer();
        if (lanes.stream().noneMatch(each -> each.id().equals(lane) && isHeldBy(each, writer))) {
            return false;
        }
        boolean isNews = newestOf(versions).number()
                > newestOf(reported.getOrDefault(lane, List.of())).number();
        if (isNews) {
            reported.put(lane, versions);
        }
        return isNews;
    }

    private static boolean isHeldBy(Lane lane, long writer) {
        return !lane.ledger().isEvicted(writer) && lane.holders().stream().anyMatch(holder -> holder.id() == writer);
    }

    void forgetReports() {
        reported.clear();
    }

    JobVersion newestIn(Lane lane) {
        return newestOf(in(lane));
    }

    /// All of a lane's bins have the same versions, so one of them speaks for it.
    static List<JobVersion> checkpointedIn(Lane lane) {
        return lane.ledger().status(Stage.HOUSEKEEPING_BIN).current().versions();
    }

    private List<JobVersion> in(Lane lane) {
        List<JobVersion> heard = reported.getOrDefault(lane.id(), List.of());
        return newestOf(heard).number() > newestOf(checkpointedIn(lane)).number() ? heard : checkpointedIn(lane);
    }

    /// The versions beyond a number that any lane has, with no gap in their numbers. Lanes forget a version that has
    /// been replaced. Its number then goes to a copy of its successor, which replaces it before it begins.
    List<JobVersion> after(int number) {
        List<JobVersion> known = lanes.stream()
                .flatMap(lane -> in(lane).stream())
                .filter(version -> version.number() > number)
                .sorted(Comparator.comparingInt(JobVersion::number).thenComparingLong(JobVersion::fromMs))
                .toList();
        List<JobVersion> all = new ArrayList<>();
        for (JobVersion version : known) {
            for (int next = number + all.size() + 1; next <= version.number(); next++) {
                all.add(version.as(next, version.fromMs()));
            }
        }
        return all;
    }

    /// A version, put off until every lane that sends to a stage has left the earlier ones. Null if that is not known.
    @Nullable
    JobVersion afterSenders(JobVersion version, int stage) {
        Long fromMs = latestBeginning(
                each -> each.channels().contains(new Channel.Exchange(stage)), number -> number >= version.number());
        return fromMs == null ? null : version.notBefore(fromMs);
    }

    /// A time before which a stage does not begin a version. A sender that a savepoint has cut without it begins it no
    /// earlier than that, and says no more if it has stopped there.
    long earliestAfterSenders(JobVersion version, Stage stage) {
        if (version.newExchanges().contains(stage.index())) {
            return version.fromMs();
        }
        return lanes.stream()
                .filter(lane ->
                        layout.stage(lane.id().stage()).channels().contains(new Channel.Exchange(stage.index())))
                .flatMap(lane -> Stream.ofNullable(lane.ledger().saving()))
                .filter(saving ->
                        saving.place() != null && saving.place().version().number() < version.number())
                .mapToLong(saving -> saving.order().timeMs())
                .reduce(version.fromMs(), Math::max);
    }

    /// A version, put off until its new exchanges have begun it. Null if that is not known.
    @Nullable
    JobVersion afterNewExchanges(JobVersion version) {
        Long fromMs = latestBeginning(
                each -> version.newExchanges().contains(each.index()), number -> number >= version.number());
        return fromMs == null ? null : version.notBefore(fromMs);
    }

    /// Whether a lane begins a version only at a time or later, or is not known to have it.
    boolean mayLackAt(JobVersion version, long timeMs) {
        return lanes.stream()
                .anyMatch(lane -> newestIn(lane).number() < version.number()
                        || in(lane).stream()
                                .anyMatch(own -> own.number() == version.number() && own.fromMs() >= timeMs));
    }

    /// For each version, times at which it is known to be in force in all lanes of all exchanges.
    List<VersionSpan> spansInExchanges(List<JobVersion> upgrades) {
        List<VersionSpan> spans = new ArrayList<>();
        long untilMs = Long.MAX_VALUE;
        for (JobVersion version : upgrades.reversed()) {
            Long fromMs = latestBeginning(each -> each.kind() == Stage.Kind.EXCHANGE, n -> n == version.number());
            if (fromMs != null && fromMs < untilMs) {
                spans.add(new VersionSpan(version.number(), fromMs, untilMs));
            }
            untilMs = Math.min(untilMs, version.fromMs());
        }
        spans.add(new VersionSpan(JobVersion.FIRST, 0, untilMs));
        return List.copyOf(spans);
    }

    /// Among some stages' lanes, when the last begins one of some versions. Null if one is not known to.
    private @Nullable Long latestBeginning(Predicate<Stage> stages, IntPredicate numbers) {
        long latestMs = 0;
        for (Lane lane : lanes) {
            if (stages.test(layout.stage(lane.id().stage()))) {
                JobVersion first = in(lane).stream()
                        .filter(version -> numbers.test(version.number()))
                        .findFirst()
                        .orElse(null);
                if (first == null) {
                    return null;
                }
                latestMs = Math.max(latestMs, first.fromMs());
            }
        }
        return latestMs;
    }
}
