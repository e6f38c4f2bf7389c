package dev.tidewater.core.restore;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Where a job goes on in the topics that it takes over from the job of a savepoint.
///
/// @param earlier what that job had taken over itself
/// @param secret that job's, as are `signedLanes` and `format`
/// @param shared the topics of that job which are still the very same, so that its offsets hold in them
public record Succession(
        SavedJob saved,
        Function<Share, List<BinCounts>> counts,
        Restoration.Inheritance earlier,
        String secret,
        int signedLanes,
        int format,
        Set<String> shared) {
    /// Where the input goes on in each partition of a topic. It is empty unless the former job read that topic.
    public Optional<List<Long>> startIn(String topic, int partitions) {
        return readerOf(topic).map(stage -> offsetsOf(stage, partitions));
    }

    /// The former job's stage that read a shared topic, as its source or by a bridge.
    public Optional<SavedStage> readerOf(String topic) {
        return saved.stages().stream()
                .filter(stage ->
                        stage.kind() == Stage.Kind.SOURCE && stage.name().equals(topic) && shared.contains(topic))
                .findFirst();
    }

    private static List<Long> offsetsOf(SavedStage stage, int partitions) {
        Map<Integer, Long> bridged = stage.bridgedFrom();
        return IntStream.range(0, partitions)
                .mapToObj(index -> {
                    if (bridged != null) {
                        return bridged.getOrDefault(index, 0L);
                    }
                    return index < stage.partitions() ? stage.lanes().get(index).resumeOffset() : 0L;
                })
                .toList();
    }

    /// What a job with this layout takes over.
    ///
    /// @param ends gives those of a shared sink's partitions
    public Restoration.Inheritance inheritanceOf(Layout layout, Function<String, List<Long>> ends) {
        Map<String, List<Long>> offsets = new TreeMap<>();
        List<Restoration.Former> formers = new ArrayList<>();
        List<Restoration.Copied> copied = new ArrayList<>();
        layout.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK && shared.contains(topic.name()))
                .forEach(sink -> offsets.put(sink.name(), ends.apply(sink.name())));
        for (Stage stage : layout.stages()) {
            SavedStage reader = readerOf(stage.topic()).orElse(null);
            if (reader == null) {
                continue;
            }
            formers.addAll(formersIn(reader, shared.contains(layout.graph().rejectsTopic())));
            if (stage.kind() == Stage.Kind.BRIDGE) {
                saved.stageFor(layout, layout.stage(layout.stageOf(stage.root())))
                        .ifPresent(home -> copied.addAll(copiedBy(home)));
            } else {
                offsets.put(stage.topic(), offsetsOf(reader, stage.partitions()));
            }
        }
        Restoration.Inheritance own = layout.spec().inheritance();
        return new Restoration.Inheritance(offsets, formers, copied, own.annexes(), own.firstSizes(), null);
    }

    /// What the former job's losses have left of its own inheritance in an input.
    private Restoration.Inheritance earlierIn(SavedStage input) {
        return requireNonNullElse(input.reuse(), Reuse.NONE).cut(input.name(), earlier);
    }

    /// The jobs before the former one may have added copies late, too.
    private List<Restoration.Former> formersIn(SavedStage source, boolean sharesRejects) {
        Stream<Restoration.Former> before =
                earlierIn(source).formers().stream().filter(each -> each.topic().equals(source.name()));
        if (source.bridgedFrom() != null) {
            return before.filter(_ -> sharesRejects).toList();
        }
        List<Long> rejectedTo = sharesRejects
                ? IntStream.range(0, source.lanes().size())
                        .mapToObj(lane -> lane < source.partitions()
                                ? source.lanes().get(lane).readOffset()
                                : 0L)
                        .toList()
                : List.of();
        return Stream.concat(
                        before,
                        Stream.of(new Restoration.Former(
                                source.name(), source.number(), secret, signedLanes, rejectedTo, forwardsAnyKey())))
                .toList();
    }

    /// A version that had yet to begin counts too, since a lane may have read that far. In doubt a reject is repeated.
    private boolean forwardsAnyKey() {
        return saved.upgrades().stream().mapToInt(JobVersion::rules).reduce(format, Math::max) >= Rules.SIXTH;
    }

    /// Refuses a savepoint of release 0.5.0 that may name records which were lost, and whose offsets others will get.
    ///
    /// @param ofLedgers gives what [SaveOrder#reused] would have been
    public void demandLossesKnown(Supplier<Map<String, Reuse>> ofLedgers) {
        List<Restoration.Copied> doubted = saved.stages().stream()
                .filter(stage -> stage.reuse() == null && shared.contains(stage.name()))
                .flatMap(stage -> copiedBy(stage).stream())
                .toList();
        Map<String, Reuse> reused = doubted.isEmpty() ? Map.of() : ofLedgers.get();
        for (Restoration.Copied copied : doubted) {
            Reuse reuse = reused.getOrDefault(copied.topic(), Reuse.NONE);
            if (copied.lanes().stream()
                    .flatMap(lane -> lane.entrySet().stream())
                    .anyMatch(last -> reuse.cut(last.getKey(), Long.MAX_VALUE) <= last.getValue())) {
                throw new RestoreRefusedException(
                        ("The job has kept its state after a loss in %s, which the savepoint does not record, so new records could be"
                                        + " passed over. Start that job with this release, take the savepoint again, and restore that.")
                                .formatted(copied.topic()));
            }
        }
    }

    /// Whether [#copiedBy] has any that an even earlier savepoint covered.
    boolean inheritsCopies(SavedStage stage) {
        return copiedBy(stage).stream().anyMatch(earlierIn(stage).copied()::contains);
    }

    /// The former job's bridge may not have got past what its own savepoint had covered.
    List<Restoration.Copied> copiedBy(SavedStage stage) {
        Map<Integer, Long> from = stage.bridgedFrom();
        if (from == null) {
            return List.of();
        }
        List<Map<Integer, Long>> lanes = stage.lanes().stream()
                .<Map<Integer, Long>>map(_ -> new TreeMap<>())
                .toList();
        for (Share share : stage.shares()) {
            counts.apply(share)
                    .forEach(bin -> bin.copied()
                            .forEach((partition, offset) ->
                                    lanes.get(share.lane()).merge(partition, offset, Math::max)));
        }
        Predicate<Map.Entry<Integer, Long>> matters = last -> last.getValue() >= from.getOrDefault(last.getKey(), 0L);
        lanes.forEach(lane -> lane.entrySet().removeIf(matters.negate()));
        return Stream.concat(earlierIn(stage).copied().stream(), Stream.of(new Restoration.Copied(stage.name(), lanes)))
                .filter(each -> each.topic().equals(stage.name())
                        && each.lanes().stream()
                                .flatMap(lane -> lane.entrySet().stream())
                                .anyMatch(matters))
                .toList();
    }
}
