package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.internal.graph.FormerJson;
import dev.tidewater.internal.graph.Revivals;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Where a job begins that was started from a savepoint.
///
/// @param url where the savepoint was then
/// @param savepoint its id
/// @param timeMs its time. The job's lanes begin just before it, but for the [Beginning].
/// @param incarnation counts the jobs of this name on this Kafka, from 1
/// @param dropped the operators, and as `OPERATOR/STATE` the states, that were left out
/// @param reloaded the topics of the keyed tables that it reads from their start again
/// @param formerLives the versions of earlier jobs whose times to live may still keep values stored
/// @param timed the operators that may hold timers which functions of earlier jobs have set
/// @param beginning null for the usual one
/// @param mixed the states, as `OPERATOR/STATE`, whose values may lack fields; null if any may
/// @param formerJson null unless its state comes from a job that began before 0.6.0
public record Restoration(
        String url,
        String savepoint,
        long timeMs,
        FirstState state,
        int incarnation,
        List<String> dropped,
        List<String> reloaded,
        List<Revivals.Ended> formerLives,
        List<String> timed,
        Inheritance inheritance,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Beginning beginning,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> mixed,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FormerJson formerJson) {
    public Restoration(
            String url,
            String savepoint,
            long timeMs,
            FirstState state,
            int incarnation,
            List<String> dropped,
            List<String> reloaded,
            List<Revivals.Ended> formerLives,
            List<String> timed,
            Inheritance inheritance) {
        this(
                url,
                savepoint,
                timeMs,
                state,
                incarnation,
                dropped,
                reloaded,
                formerLives,
                timed,
                inheritance,
                null,
                null,
                null);
    }

    /// The savepoint's state, divided among the job's bins.
    ///
    /// @param checkpoint the sequence number of each lane's first checkpoint
    /// @param waitingThroughMs for each stage in whose agendas it has put records, the time of the last
    public record FirstState(long checkpoint, Map<Integer, Long> waitingThroughMs) {
        public static final FirstState NONE = new FirstState(0, Map.of());
    }

    /// What a job has to know of the topics that earlier jobs have used.
    ///
    /// @param offsets where it begins in each partition of the sources and sinks that it has taken over
    /// @param formers the jobs that have had those sources
    /// @param copied what they have taken of the bridged topics, beyond [JobSpec#startOffsets]
    /// @param annexes by source, for those that have fewer partitions than lanes
    /// @param firstSizes earlier ones, by which the sinks, the ferries and the signatures still go, or null
    /// @param resizing null unless the job is its own successor
    public record Inheritance(
            Map<String, List<Long>> offsets,
            List<Former> formers,
            List<Copied> copied,
            Map<String, Annex> annexes,
            @Nullable Sizes firstSizes,
            @Nullable Resizing resizing) {
        public static final Inheritance NONE = new Inheritance(Map.of(), List.of(), List.of(), Map.of(), null, null);

        public Inheritance with(@Nullable Sizes first, @Nullable Resizing resized) {
            return new Inheritance(offsets, formers, copied, annexes, first, resized);
        }

        public Inheritance withAnnexes(Map<String, Annex> needed) {
            return new Inheritance(offsets, formers, copied, needed, firstSizes, resizing);
        }
    }

    /// An earlier job's use of a source.
    ///
    /// @param stage the source's number in that job
    /// @param signedLanes see [dev.tidewater.core.wire.Signer]
    /// @param rejectedTo for each of its lanes, the offset up to which it has sent the rejects that need no
    ///     waiting. It is empty if those went to another topic than this job's do.
    /// @param forwardsAnyKey whether it left a misplaced record with an unreadable key to its home lane
    public record Former(
            String topic,
            int stage,
            String secret,
            int signedLanes,
            List<Long> rejectedTo,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forwardsAnyKey) {}

    /// What the savepoint of an earlier job covers of a bridged topic.
    ///
    /// @param lanes for each of that job's lanes, the offset of the last record that it took from each partition
    public record Copied(String topic, List<Map<Integer, Long>> lanes) {}

    /// The same, once the state has been divided and the topics have been taken over.
    public Restoration with(FirstState divided, Inheritance inherited) {
        return changed(copy -> {
            copy.state = divided;
            copy.inheritance = inherited;
        });
    }

    public Restoration with(Beginning inputs) {
        return changed(copy -> copy.beginning = inputs);
    }

    public Restoration withMixed(@Nullable List<String> states) {
        return changed(copy -> copy.mixed = states);
    }

    public Restoration with(FormerJson kept) {
        return changed(copy -> copy.formerJson = kept == FormerJson.NONE ? null : kept);
    }

    private Restoration changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new Restoration(
                copy.url,
                copy.savepoint,
                copy.timeMs,
                copy.state,
                copy.incarnation,
                copy.dropped,
                copy.reloaded,
                copy.formerLives,
                copy.timed,
                copy.inheritance,
                copy.beginning,
                copy.mixed,
                copy.formerJson);
    }

    private final class Copy {
        String url = url();
        String savepoint = savepoint();
        long timeMs = timeMs();
        FirstState state = state();
        int incarnation = incarnation();
        List<String> dropped = dropped();
        List<String> reloaded = reloaded();
        List<Revivals.Ended> formerLives = formerLives();
        List<String> timed = timed();
        Inheritance inheritance = inheritance();

        @Nullable
        Beginning beginning = beginning();

        @Nullable
        List<String> mixed = mixed();

        @Nullable
        FormerJson formerJson = formerJson();
    }
}
