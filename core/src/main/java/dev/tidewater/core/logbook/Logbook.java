package dev.tidewater.core.logbook;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.table.FirstLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How far the job's partitions have been seen to reach, which have lost records, and which losses were accepted.
///
/// Evidence says how many acceptances there had been when it was gathered. It no longer counts once a later one has
/// named its partition.
public final class Logbook {
    /// One file.
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
    public sealed interface Entry {
        String name();
    }

    /// Landmarks, and what it takes to go on if a ledger loses its own.
    ///
    /// No page replaces another, since its writer may have been deposed, or its write may land late.
    public sealed interface Page extends Entry {
        /// What all pages about the same logs have at the start of their names.
        String subject();

        /// Null before format 6, when each subject had one file.
        @Nullable
        Edition edition();

        Page as(@Nullable Edition other);

        default Edition editionOrFirst() {
            return requireNonNullElse(edition(), new Edition(0, 0));
        }

        @Override
        default String name() {
            Edition own = edition();
            return own == null
                    ? subject()
                    : "%s.%d-%d-%d".formatted(subject(), acceptances(), own.term(), own.sequence());
        }

        int acceptances();

        List<Sighting> sightings();
    }

    /// Tells apart the pages of one subject, by their leader's term and a number that rises within that.
    public record Edition(long term, long sequence) {}

    /// A lane's partitions and its ledger. The store keeps the checkpoints of `footing` until there is a newer page.
    ///
    /// @param ledger how far the ledger had been read for `footing`, or null if the log has no landmarks
    /// @param holders the writers that had bins there
    public record LanePage(
            LaneId lane,
            int acceptances,
            List<Sighting> sightings,
            @Nullable Landmark ledger,
            Footing footing,
            List<Long> holders,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Edition edition)
            implements Page {
        @Override
        public String subject() {
            return nameOf(lane);
        }

        @Override
        public Page as(@Nullable Edition other) {
            return new LanePage(lane, acceptances, sightings, ledger, footing, holders, other);
        }

        private static String nameOf(LaneId lane) {
            return "lane-" + lane.stage() + "-" + lane.index();
        }
    }

    /// The cluster's ledger. Of all that it holds, only the job's versions bear on results.
    public record ClusterPage(
            int acceptances,
            List<Sighting> sightings,
            List<JobVersion> upgrades,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Edition edition)
            implements Page {
        public static final String NAME = "cluster";

        public ClusterPage(int acceptances, List<Sighting> sightings, List<JobVersion> upgrades) {
            this(acceptances, sightings, upgrades, null);
        }

        @Override
        public Page as(@Nullable Edition other) {
            return new ClusterPage(acceptances, sightings, upgrades, other);
        }

        @Override
        public String subject() {
            return NAME;
        }
    }

    /// A restore point, or a later seal for one.
    public sealed interface Sealed extends Entry permits RestorePoint, Seal {
        PointId id();
    }

    /// A partition has lost a landmark.
    public record Found(int acceptances, long wallMs, Sighting lost) implements Entry {
        @Override
        public String name() {
            Partition partition = lost.partition();
            return "found-%d-%08x-%d".formatted(acceptances, partition.topic().hashCode(), partition.index());
        }
    }

    /// An acceptance has begun to take lanes back. All of them stay halted until it is [Accepted].
    public record Begun(int number) implements Entry {
        @Override
        public String name() {
            return "begun-" + number;
        }
    }

    /// The job has stopped at a final savepoint, and may have a successor. No loss in Kafka undoes that,
    /// though an operator who accepts one may have a resize [Undone].
    ///
    /// @param resize null unless it has stopped for the takeover of this one
    /// @param estate null likewise, and before format 6
    public record Stopped(
            long timeMs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ResizeRun resize,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Estate estate)
            implements Entry {
        public static final String NAME = "stopped";

        @Override
        public String name() {
            return NAME;
        }
    }

    /// What later layouts have to know of one that a resize has ended.
    ///
    /// @param counts its final ones, if it has any, and those that it had of other layouts
    public record Estate(JobSpec spec, List<OutputCount> counts) {}

    /// The landmarks of the savepoint that the job was started from, in the topics that it has taken over. While those
    /// hold, it can go back to its first state. It needs format 6.
    ///
    /// @param rows the [java.util.Arrays#hashCode(byte[])] of each value with which the restore has begun the table
    /// log.
    ///     Those may be written again, and so have no landmark.
    public record Restored(List<Sighting> landmarks, List<Integer> rows) implements Entry {
        @Override
        public String name() {
            return "restored";
        }
    }

    /// The shared tables' first loads, by topic. That of the highest term counts. It needs format 6.
    public record Loaded(long term, Map<String, FirstLoad> tables) implements Entry {
        @Override
        public String name() {
            return "loaded-" + term;
        }
    }

    /// The output that an acceptance has turned out to abandon in a sink's partition. It needs format 6.
    public record Replaced(int acceptance, Partition sink, List<OfBin> bins) implements Entry {
        /// The `bin` is as in an [OutputCount].
        public record OfBin(int stage, int bin, List<OutputCount.Abandoned> runs) {}

        @Override
        public String name() {
            return "replaced-%d-%08x-%d".formatted(acceptance, sink.topic().hashCode(), sink.index());
        }
    }

    /// The ranges of a partition, mostly a sink's, in which a hole is no news. It outdates what so many acceptances
    /// have said of them, and needs format 6.
    public record Gaps(int acceptances, Partition sink, List<Offsets> holes) implements Entry {
        @Override
        public String name() {
            return "gaps-%08x-%d".formatted(sink.topic().hashCode(), sink.index());
        }
    }

    /// A resize has been given this incarnation, which no other may get. It needs format 6.
    public record Numbered(int incarnation) implements Entry {
        @Override
        public String name() {
            return "numbered-" + incarnation;
        }
    }

    /// A job that was restored from this one's final savepoint has been given up, and this one goes on in its place.
    ///
    /// @param incarnation the highest that the other has had
    /// @param counts 0 for each bin of each layout that has followed this one
    public record Unrestored(int incarnation, List<OutputCount> counts) implements Entry {
        @Override
        public String name() {
            return "unrestored-" + incarnation;
        }
    }

    /// The job has gone back to this layout, whose leader has to finish the acceptance. That cancels [Stopped], and
    /// counts
    /// as [Begun]. It needs format 6.
    ///
    /// @param number the acceptance's
    /// @param to this layout's incarnation
    /// @param through the highest incarnation so far. All output of those after `to` is abandoned.
    /// @param sizes those of the layout that the job has left, from which the rest comes too
    /// @param point the newest that still holds
    /// @param counts 0 for each bin of the abandoned layouts
    public record Undone(
            int number,
            int to,
            int through,
            Sizes sizes,
            PointId point,
            List<Found> losses,
            List<Accepted> accepted,
            List<JobVersion> upgrades,
            List<OutputCount> counts)
            implements Entry {
        public static final String PREFIX = "undone-";

        @Override
        public String name() {
            return PREFIX + number;
        }
    }

    /// A leader is about to write this to a former layout's logbook, so any later one has to as well. It needs format
    /// 6.
    public record Leaving(Undone undone) implements Entry {
        @Override
        public String name() {
            return "leaving-" + undone.number();
        }
    }

    /// An operator has had the job go on after these losses.
    ///
    /// @param number counts from 1, and skips those that a restore has taken back
    /// @param wentBackTo the restore point from which the job went on, or null if it went on in another way
    public record Accepted(
            int number,
            long wallMs,
            List<Found> losses,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            PointId wentBackTo,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Outcome outcome)
            implements Entry {
        public Accepted(int number, long wallMs, List<Found> losses) {
            this(number, wallMs, losses, null, null);
        }

        @Override
        public String name() {
            return "accepted-" + number;
        }

        private boolean names(Partition partition) {
            return losses.stream().anyMatch(found -> found.lost().partition().equals(partition));
        }
    }

    private final Pages pages = new Pages(List.of());
    private final SortedMap<Integer, Accepted> accepted = new TreeMap<>();
    private final List<Found> open = new ArrayList<>();
    private @Nullable Begun begun;
    private @Nullable Stopped stopped;
    private @Nullable Restored restored;
    private Loaded loaded = new Loaded(0, Map.of());
    private final SortedMap<Integer, Undone> undone = new TreeMap<>();
    private final SortedMap<Integer, Unrestored> unrestored = new TreeMap<>();
    private final Map<Integer, Undone> leaving = new TreeMap<>();
    private final Map<Partition, List<Replaced>> replaced = new HashMap<>();
    private final Map<Partition, Gaps> gaps = new LinkedHashMap<>();
    private int lastIncarnation;

    /// The most acceptances that a stored entry counts. A restore may have taken those themselves.
    private final int counted;

    public Logbook(List<Entry> entries) {
        counted = entries.stream().mapToInt(Logbook::countIn).max().orElse(0);
        entries.stream().sorted(Comparator.comparing(Entry::name)).forEach(this::add);
    }

    private static int countIn(Entry entry) {
        return switch (entry) {
            case Page page -> page.acceptances();
            case Found found -> found.acceptances();
            case Begun each -> each.number() - 1;
            case Undone each -> each.number() - 1;
            case Stopped _, Restored _, Loaded _, Numbered _, Unrestored _, Replaced _, Gaps _, Leaving _ -> 0;
            case Accepted acceptance -> acceptance.number();
            case Sealed sealed -> sealed.id().acceptances();
        };
    }

    public void add(Entry entry) {
        switch (entry) {
            case Page page -> pages.add(page);
            case Sealed _ -> {}
            case Replaced each ->
                replaced.computeIfAbsent(each.sink(), _ -> new ArrayList<>()).add(each);
            case Gaps each -> gaps.put(each.sink(), each);
            case Restored start -> restored = start;
            case Loaded each -> loaded = each.term() >= loaded.term() ? each : loaded;
            case Numbered(int incarnation) -> lastIncarnation = Math.max(lastIncarnation, incarnation);
            case Unrestored each -> {
                unrestored.put(each.incarnation(), each);
                add(new Numbered(each.incarnation()));
            }
            case Leaving(Undone each) -> leaving.put(each.number() - 1, each);
            case Undone each -> addUndone(each);
            case Stopped stop -> stopped = stop;
            case Found found -> {
                if (isNews(found.lost().partition(), found.acceptances())) {
                    open.add(found);
                }
            }
            case Begun each -> begun = begun == null || each.number() > begun.number() ? each : begun;
            case Accepted acceptance -> {
                accepted.put(acceptance.number(), acceptance);
                open.removeIf(found -> isAccepted(found.lost().partition(), found.acceptances()));
            }
        }
    }

    /// The later layouts' acceptances went back to points of their own, and so to none before this one's.
    private void addUndone(Undone decision) {
        undone.put(decision.number(), decision);
        add(new Numbered(decision.through()));
        add(new Begun(decision.number()));
        decision.accepted().stream()
                .filter(each -> !accepted.containsKey(each.number()))
                .forEach(each -> add(
                        new Accepted(each.number(), each.wallMs(), each.losses(), decision.point(), each.outcome())));
        decision.losses().forEach(found -> add(new Found(decision.number() - 1, found.wallMs(), found.lost())));
    }

    /// The last time that the job has gone back to this layout, if it has.
    public @Nullable Undone undone() {
        return undone.isEmpty() ? null : undone.lastEntry().getValue();
    }

    /// Whether the job has gone back from a resize's layout to this one.
    public boolean isUndone(ResizeRun run) {
        return undone.values().stream().anyMatch(each -> run.incarnation() <= each.through());
    }

    public List<Replaced> replacedIn(Partition sink) {
        return List.copyOf(replaced.getOrDefault(sink, List.of()));
    }

    public List<OutputCount> undoneCounts() {
        return Stream.concat(
                        undone.values().stream().flatMap(each -> each.counts().stream()),
                        unrestored.values().stream().flatMap(each -> each.counts().stream()))
                .toList();
    }

    /// Null unless the acceptance that has begun is to end in a former layout.
    public @Nullable Undone leaving() {
        Begun open = begun();
        return open == null ? null : leaving.get(open.number());
    }

    /// The highest that this layout or any undone successor has given to a resize, or 0.
    public int lastIncarnation() {
        return lastIncarnation;
    }

    /// Whether evidence of a loss would tell of one that is neither open nor accepted.
    public boolean isNews(Partition partition, int acceptances) {
        return lossIn(partition) == null && !isAccepted(partition, acceptances);
    }

    /// Whether a loss in the partition has been accepted since there were so many acceptances.
    public boolean isAccepted(Partition partition, int acceptances) {
        return accepted.tailMap(acceptances + 1).values().stream().anyMatch(later -> later.names(partition));
    }

    /// The acceptance that has begun and not ended, if there is one.
    public @Nullable Begun begun() {
        return begun != null && begun.number() > acceptances() ? begun : null;
    }

    public @Nullable Restored restored() {
        return restored;
    }

    public Map<String, FirstLoad> firstLoads() {
        return loaded.tables();
    }

    public @Nullable Stopped stopped() {
        return stopped != null && stopped.resize() != null && isUndone(stopped.resize()) ? null : stopped;
    }

    /// How many times losses have been accepted.
    public int acceptances() {
        return Math.max(counted, accepted.isEmpty() ? 0 : accepted.lastKey());
    }

    /// Whether the job may go back to a point or a seal: every acceptance since went back to it or to a later one. One
    /// that a restore has taken from the logbook does not count, since all sources' copies are then made again.
    public boolean descendsFrom(PointId id) {
        return accepted.tailMap(id.acceptances() + 1).values().stream()
                        .allMatch(later -> later.wentBackTo() != null && id.compareTo(later.wentBackTo()) <= 0)
                && undone.tailMap(id.acceptances() + 1).values().stream()
                        .allMatch(later -> id.compareTo(later.point()) <= 0);
    }

    /// Oldest first.
    public List<Accepted> accepted() {
        return List.copyOf(accepted.values());
    }

    /// See [Outcome#stopMs]. It is [Long#MAX_VALUE] if no acceptance has one.
    public long stopMs() {
        return accepted.values().stream()
                .flatMap(each -> Stream.ofNullable(each.outcome()))
                .flatMap(outcome -> Stream.ofNullable(outcome.stopMs()))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /// The times to which the job has been set back, in order.
    public List<SetBack> setBacks() {
        return setBacks(accepted.values());
    }

    /// The same, by some copy of the acceptances.
    public static List<SetBack> setBacks(Collection<Accepted> acceptances) {
        Set<Long> seenMs = new HashSet<>();
        return acceptances.stream()
                .sorted(Comparator.comparingInt(Accepted::number))
                .flatMap(each -> each.losses().stream()
                        .flatMap(found -> Stream.ofNullable(found.lost().ceilingMs()))
                        .map(presentMs -> new SetBack(
                                presentMs,
                                each.outcome() == null ? null : each.outcome().reach())))
                .filter(each -> seenMs.add(each.presentMs()))
                .toList();
    }

    /// The landmarks that were found missing, in all accepted losses, with the holes that are no news.
    public List<Sighting> givenUp() {
        return AcceptedHoles.of(accepted.values(), gaps);
    }

    /// The ranges of a partition in which a hole is no news, in order.
    public List<Offsets> holesIn(Partition partition) {
        return AcceptedHoles.in(partition, givenUp()).flatMap(List::stream).toList();
    }

    public boolean hasGaps(Partition sink) {
        return gaps.containsKey(sink);
    }

    public List<Gaps> gaps() {
        return List.copyOf(gaps.values());
    }

    /// The losses that have not been accepted, at most one for each partition.
    public List<Found> open() {
        return List.copyOf(open);
    }

    /// A loss that has not been accepted.
    public @Nullable Sighting lossIn(Partition partition) {
        return open.stream()
                .map(Found::lost)
                .filter(lost -> lost.partition().equals(partition))
                .findFirst()
                .orElse(null);
    }

    /// Every loss that there has been, the accepted ones first.
    public List<Loss> losses() {
        return Stream.concat(
                        accepted.values().stream()
                                .flatMap(each -> each.losses().stream().map(found -> Loss.of(found, each))),
                        open.stream().map(found -> Loss.of(found, null)))
                .toList();
    }

    /// The pages' landmarks that the logs ought to hold.
    public List<Sighting> expected() {
        return pages.inForce()
                .flatMap(page -> page.sightings().stream().filter(seen -> isNews(seen.partition(), page.acceptances())))
                .distinct()
                .toList();
    }

    public @Nullable LanePage page(LaneId lane) {
        return pages.newest(LanePage.nameOf(lane)) instanceof LanePage page ? page : null;
    }

    /// The job's later versions, oldest first, as this layout's ledger or an undone successor's last showed them.
    public List<JobVersion> upgrades() {
        List<JobVersion> own = pages.newest(ClusterPage.NAME) instanceof ClusterPage page ? page.upgrades() : List.of();
        Undone last = undone();
        return last != null && last.upgrades().size() > own.size() ? last.upgrades() : own;
    }

    public Pages pages() {
        return pages;
    }
}
