package dev.tidewater.core.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/// The offsets of one topic that accepted losses have left to new records, while the job kept its state.
///
/// An offset that was stored before a loss says nothing of the records that have come since. [#cut] decides that, and
/// every offset in the job's record or in a savepoint goes through it.
///
/// @param losses oldest first
public record Reuse(List<From> losses) {
    public static final Reuse NONE = new Reuse(List.of());

    /// The records of a partition are new from an offset on.
    public record From(int partition, long offset) {}

    /// Of the records that lay before `end` after so many losses, those before the result are still there.
    public long cut(int partition, long end, int knownLosses) {
        return losses.stream()
                .skip(knownLosses)
                .filter(loss -> loss.partition() == partition)
                .mapToLong(From::offset)
                .reduce(end, Math::min);
    }

    /// The same for an offset from the job's beginning.
    public long cut(int partition, long end) {
        return cut(partition, end, 0);
    }

    /// A job's spec as it holds for the records that the topic has now.
    public JobSpec cut(String topic, JobSpec spec) {
        if (losses.isEmpty()) {
            return spec;
        }
        Migration migration = spec.migration();
        Restoration restoration = spec.restoration();
        return new JobSpec(
                spec.lanes(),
                spec.bins(),
                spec.exchangeLanes(),
                spec.exchangeBins(),
                spec.secret(),
                cutEnds(topic, spec.startOffsets()),
                spec.format(),
                spec.trialEvents(),
                migration == null ? null : cut(topic, migration),
                spec.othersTopics(),
                restoration == null ? null : cut(topic, restoration),
                cutEnds(topic, spec.loadedBefore()),
                cutEnds(topic, spec.historyEnds()),
                spec.strands());
    }

    /// It leaves [Restoration.Inheritance#offsets] alone. They only give the lanes their first checkpoints, which an
    /// acceptance moves as it does any others.
    public Restoration.Inheritance cut(String topic, Restoration.Inheritance old) {
        return new Restoration.Inheritance(
                old.offsets(),
                old.formers().stream()
                        .map(each -> each.topic().equals(topic) ? cut(each) : each)
                        .toList(),
                old.copied().stream()
                        .map(each -> each.topic().equals(topic) ? cut(each) : each)
                        .toList(),
                old.annexes(),
                old.firstSizes(),
                old.resizing());
    }

    private Restoration cut(String topic, Restoration old) {
        Restoration left = old.with(old.state(), cut(topic, old.inheritance()));
        Beginning beginning = old.beginning();
        return beginning == null ? left : left.with(beginning.withEarlyBefore(cutEnds(topic, beginning.earlyBefore())));
    }

    private Migration cut(String topic, Migration old) {
        return new Migration(
                old.atMs(),
                cutEnds(topic, old.ends()),
                changed(
                        topic,
                        old.cutovers(),
                        (partition, at) -> new Migration.Cutover(
                                cut(partition, at.copyFrom()), cut(partition, at.rejectFrom()), at.originLead())));
    }

    private Restoration.Former cut(Restoration.Former old) {
        return new Restoration.Former(
                old.topic(),
                old.stage(),
                old.secret(),
                old.signedLanes(),
                changed(old.rejectedTo(), this::cut),
                old.forwardsAnyKey());
    }

    private Restoration.Copied cut(Restoration.Copied old) {
        return new Restoration.Copied(old.topic(), changed(old.lanes(), (_, lane) -> {
            Map<Integer, Long> left = new TreeMap<>(lane);
            left.replaceAll((partition, last) -> cut(partition, last + 1) - 1);
            return left;
        }));
    }

    private Map<String, List<Long>> cutEnds(String topic, Map<String, List<Long>> ends) {
        return changed(topic, ends, this::cut);
    }

    private static <T> Map<String, List<T>> changed(
            String topic, Map<String, List<T>> byTopic, BiFunction<Integer, T, T> change) {
        Map<String, List<T>> all = new TreeMap<>(byTopic);
        all.computeIfPresent(topic, (_, own) -> changed(own, change));
        return all;
    }

    private static <T> List<T> changed(List<T> all, BiFunction<Integer, T, T> change) {
        return IntStream.range(0, all.size())
                .mapToObj(index -> change.apply(index, all.get(index)))
                .toList();
    }
}
