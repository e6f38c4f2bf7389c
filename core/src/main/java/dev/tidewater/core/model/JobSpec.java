package dev.tidewater.core.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.Node;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What is fixed when a job is created.
///
/// @param lanes of each source
/// @param bins of each source's stage, in all; rounded up to a multiple of `lanes`
/// @param exchangeLanes of each later stage
/// @param exchangeBins of each later stage, in all; rounded up likewise
/// @param secret signs forwards and handoffs, so that no producer can forge them
/// @param startOffsets for each topic that existed before the job, where the job starts in each partition
/// @param format the one of the [Formats] that the job started at. Rules that only new jobs follow go by it.
/// @param trialEvents in a job that 0.4.0 created, after how many events a source's lane stopped being
///     [SourceOrder.Mode#UNPROVEN] by itself; otherwise 0
/// @param migration null unless the job has had one
/// @param othersTopics the bridged topics that were another job's source or sink at its creation, by that job's record
/// @param restoration null unless the job was started from a savepoint
/// @param loadedBefore for each keyed table that is loaded first, where its partitions ended at the creation
/// @param historyEnds the same for each bridged topic that the job did not take over; empty before the sixth format
/// @param strands how many a source's stage has in all if it has fewer bins, or 0 if no bin is divided. See [Series].
public record JobSpec(
        int lanes,
        int bins,
        int exchangeLanes,
        int exchangeBins,
        String secret,
        Map<String, List<Long>> startOffsets,
        int format,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int trialEvents,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Migration migration,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> othersTopics,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restoration restoration,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<Long>> loadedBefore,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<Long>> historyEnds,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int strands) {
    /// The `trialEvents` that 0.4.0 gave each job.
    public static final int TRIAL_EVENTS = 100_000;

    public JobSpec(
            int lanes,
            int bins,
            int exchangeLanes,
            int exchangeBins,
            String secret,
            Map<String, List<Long>> startOffsets,
            int format) {
        this(
                lanes,
                bins,
                exchangeLanes,
                exchangeBins,
                secret,
                startOffsets,
                format,
                0,
                null,
                List.of(),
                null,
                Map.of(),
                Map.of(),
                0);
    }
    /// For a new job.
    public JobSpec(
            int lanes,
            int bins,
            int exchangeLanes,
            int exchangeBins,
            String secret,
            Map<String, List<Long>> startOffsets) {
        this(lanes, bins, exchangeLanes, exchangeBins, secret, startOffsets, Formats.NEWEST);
    }

    public JobSpec {
        format = Formats.of(format);
        check("", lanes, bins);
        check("exchange ", exchangeLanes, exchangeBins);
    }

    private static void check(String kind, int lanes, int bins) {
        if (lanes < 1 || lanes > bins || bins > BinSet.MAX_BINS) {
            throw new IllegalArgumentException("%d %slanes and %d %sbins: need 1 <= lanes <= bins <= %d"
                    .formatted(lanes, kind, bins, kind, BinSet.MAX_BINS));
        }
    }

    /// Whether it was migrated from the first format, whose codecs have computed its past.
    public boolean hadOtherCodecs() {
        return format == Formats.FIRST && migration != null;
    }

    /// Its migration, or else one that changes nothing.
    public Migration migrationOrNone() {
        return requireNonNullElse(migration, Migration.NONE);
    }

    /// Like [#trialEvents], but also for the trial that an older job had when it got the fourth rules.
    public int trialLength() {
        return trialEvents > 0 ? trialEvents : TRIAL_EVENTS;
    }

    public JobSpec withTrial(int events) {
        return changed(copy -> copy.trialEvents = events);
    }

    public JobSpec after(Migration done) {
        return changed(copy -> copy.migration = done);
    }

    public JobSpec withOthersTopics(List<String> topics) {
        return changed(copy -> copy.othersTopics = topics);
    }

    public JobSpec loading(Map<String, List<Long>> ends) {
        return changed(copy -> copy.loadedBefore = ends);
    }

    public JobSpec withHistoryEnds(Map<String, List<Long>> ends) {
        return changed(copy -> copy.historyEnds = ends);
    }

    public JobSpec withStrands(int inAll) {
        return changed(copy -> copy.strands = inAll);
    }

    /// In a source's stage.
    public int strandsPerBin() {
        return Math.max(1, strands / (lanes * Math.ceilDiv(bins, lanes)));
    }

    /// A bridged partition's records before this offset are older than the job.
    public long historyEnd(Partition partition) {
        List<Long> ends = historyEnds.getOrDefault(partition.topic(), List.of());
        return partition.index() < ends.size() ? ends.get(partition.index()) : 0;
    }

    public JobSpec restoredBy(Restoration start) {
        return resized(Sizes.of(this), start);
    }

    public JobSpec resized(Sizes sizes, Restoration start) {
        return changed(copy -> {
            copy.lanes = sizes.lanes();
            copy.bins = sizes.bins();
            copy.exchangeLanes = sizes.exchangeLanes();
            copy.exchangeBins = sizes.exchangeBins();
            copy.restoration = start;
        });
    }

    /// The time of the savepoint that the job was restored from, or 0. A resize does not change it.
    public long restoredMs() {
        Resizing resizing = resizing();
        if (resizing != null) {
            return resizing.restoredMs();
        }
        return restoration == null ? 0 : restoration.timeMs();
    }

    /// The time of the job's lanes before their first records, unless its [Beginning] gives them another.
    public long startMs() {
        return restoration == null ? 0 : restoration.timeMs() - 1;
    }

    /// That of the lanes which read or bridge a topic.
    public long startMs(String input) {
        List<Long> own = beginning().timesMs().get(input);
        return own == null ? startMs() : Collections.min(own) - 1;
    }

    /// That of the lanes of the stage with this root. No input begins before a later stage.
    public long startMs(Node root) {
        return root instanceof Node.Source source
                ? startMs(requireNonNullElse(source.bridgedTopic(), source.topic()))
                : beginning().timesMs().keySet().stream()
                        .mapToLong(this::startMs)
                        .reduce(startMs(), Math::min);
    }

    public Beginning beginning() {
        return restoration == null ? Beginning.USUAL : requireNonNullElse(restoration.beginning(), Beginning.USUAL);
    }

    /// Up to this time, a stage's agendas may hold records that none of its lanes has. It is -1 if they never do.
    public long waitingThroughMs(int stage) {
        return restoration == null ? -1 : restoration.state().waitingThroughMs().getOrDefault(stage, -1L);
    }

    public Restoration.Inheritance inheritance() {
        return restoration == null ? Restoration.Inheritance.NONE : restoration.inheritance();
    }

    /// See [Restoration#incarnation].
    public int incarnation() {
        return restoration == null ? 1 : restoration.incarnation();
    }

    /// What this incarnation calls a topic that only the job uses. Nodes of an earlier one never reach it.
    public String ownTopic(String name) {
        return numbered(name, incarnation());
    }

    /// The same for a topic that a resize keeps.
    public String keptTopic(String name) {
        Resizing resized = resizing();
        return numbered(name, resized == null ? incarnation() : resized.firstIncarnation());
    }

    public static String numbered(String topic, int incarnation) {
        return incarnation == 1 ? topic : topic + "." + incarnation;
    }

    /// Null unless the job has been resized since it was created or restored.
    public @Nullable Resizing resizing() {
        return inheritance().resizing();
    }

    /// See [Restoration.Inheritance#firstSizes].
    public Sizes firstSizes() {
        Sizes first = inheritance().firstSizes();
        return first != null ? first : Sizes.of(this);
    }

    /// See [dev.tidewater.core.wire.Signer].
    public int signedLanes() {
        return inheritance().firstSizes() == null ? 0 : firstSizes().lanes();
    }

    /// Whether output of this time may have been sent in other bytes than today's codecs give it.
    public boolean mayBeRecoded(long timeMs) {
        return format == Formats.FIRST && migration != null && timeMs <= migration.atMs();
    }

    public long startOffset(Partition partition) {
        List<Long> offsets = startOffsets.get(partition.topic());
        if (offsets == null) {
            offsets = inheritance().offsets().get(partition.topic());
        }
        return offsets == null || partition.index() >= offsets.size() ? 0 : offsets.get(partition.index());
    }

    @Override
    public String toString() {
        return lanes + " lanes, " + bins + " bins";
    }

    private JobSpec changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new JobSpec(
                copy.lanes,
                copy.bins,
                copy.exchangeLanes,
                copy.exchangeBins,
                copy.secret,
                copy.startOffsets,
                copy.format,
                copy.trialEvents,
                copy.migration,
                copy.othersTopics,
                copy.restoration,
                copy.loadedBefore,
                copy.historyEnds,
                copy.strands);
    }

    private final class Copy {
        int lanes = lanes();
        int bins = bins();
        int exchangeLanes = exchangeLanes();
        int exchangeBins = exchangeBins();
        String secret = secret();
        Map<String, List<Long>> startOffsets = startOffsets();
        int format = format();
        int trialEvents = trialEvents();

        @Nullable
        Migration migration = migration();

        List<String> othersTopics = othersTopics();

        @Nullable
        Restoration restoration = restoration();

        Map<String, List<Long>> loadedBefore = loadedBefore();
        Map<String, List<Long>> historyEnds = historyEnds();
        int strands = strands();
    }
}
