package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.List;
import java.util.stream.Stream;

/// The losses that one acceptance covers, and what they reach.
///
/// @param followsUnknown whether restores have taken all record of the acceptance before, which may have hit any source
/// @param stopMs see [Growth#stopMs]
record Damage(Layout layout, List<Sighting> losses, boolean followsUnknown, long stopMs) {
    /// Whether the replay ends at a time, so that all later output is abandoned.
    boolean stops() {
        return stopMs != Long.MAX_VALUE;
    }

    List<Sighting> in(LaneId lane) {
        LaneLogs logs = new LaneLogs(layout, lane);
        return losses.stream().filter(lost -> logs.contains(lost.partition())).toList();
    }

    boolean hasGoneBack(Partition partition) {
        return losses.stream()
                .anyMatch(lost -> lost.hasGoneBack() && lost.partition().equals(partition));
    }

    /// Whether some replay differs from what was sent, so that the job may not be deterministic.
    boolean hasDivergence() {
        return losses.stream().anyMatch(lost -> lost.diverged() != null);
    }

    /// Those that stand for a lane's time being set back.
    Stream<Sighting> leaps() {
        return losses.stream().filter(lost -> lost.ceilingMs() != null);
    }

    boolean hasLeap() {
        return leaps().findAny().isPresent();
    }

    /// Whether a source's lanes, or the topic that is bridged to them, have had a loss.
    boolean hitsSourceOf(Stage stage) {
        return followsUnknown
                || layout.stages().stream()
                        .anyMatch(other ->
                                other.kind() != Stage.Kind.EXCHANGE && other.root() == stage.root() && hits(other));
    }

    /// Whether the shared tables of some times will be settled again, perhaps otherwise.
    boolean hitsTables() {
        return layout.tableLogs().stream().anyMatch(tableLog -> followsUnknown || hasGoneBack(tableLog));
    }

    /// Whether all that a source's stage has lost is in one partition, and ends after an offset.
    boolean liesBehind(Stage stage, Partition input, long offset) {
        return !followsUnknown
                && !hitsTables()
                && losses.stream()
                        .filter(lost -> stage.reads(lost.partition()))
                        .allMatch(lost -> lost.partition().equals(input)
                                && lost.landmark().offset() > offset);
    }

    private boolean hits(Stage stage) {
        return losses.stream().anyMatch(lost -> stage.reads(lost.partition()));
    }

    /// Whether a replay of a stage may give other results. What an exchange has lost is only sent again.
    boolean mayChange(Stage stage) {
        if (hasDivergence() || hitsTables() || stops()) {
            return true;
        }
        return stage.kind() != Stage.Kind.EXCHANGE
                ? hitsSourceOf(stage)
                : layout.stages().stream()
                        .filter(sender -> sender.channels().contains(new Channel.Exchange(stage.index())))
                        .anyMatch(this::mayChange);
    }

    /// The part of it that is records which Kafka still lacks. The brokers may have been given the right disk since.
    Damage stillMissing(Remains remains) {
        List<Sighting> missing = losses.stream()
                .filter(lost -> lost.hasGoneBack() && !remains.hasRegained(lost))
                .toList();
        return new Damage(layout, missing, followsUnknown, Long.MAX_VALUE);
    }

    /// An offset up to which the points' landmarks show a partition to be whole, or 0.
    long survivedTo(Partition partition, List<RestorePoint> newestFirst, Remains remains) {
        long lostOffset = losses.stream()
                .filter(lost -> lost.hasGoneBack() && lost.partition().equals(partition) && !remains.hasRegained(lost))
                .mapToLong(lost -> lost.landmark().offset())
                .min()
                .orElse(Long.MAX_VALUE);
        return newestFirst.stream()
                .flatMap(point -> point.landmarks().stream())
                .filter(seen ->
                        seen.partition().equals(partition) && seen.landmark().offset() < lostOffset)
                .filter(seen -> !remains.hasLost(seen))
                .mapToLong(seen -> seen.landmark().offset() + 1)
                .max()
                .orElse(0);
    }

    /// The offset before which a sink's records are known to have expired. Compaction leaves each key's last one, so a
    /// scan still reads what is left of those.
    long scannedFrom(Partition sink) {
        if (layout.graph().wiring().compacts(sink.topic())) {
            return 0;
        }
        return losses.stream()
                .filter(lost -> lost.expired() && lost.partition().equals(sink))
                .mapToLong(lost -> lost.landmark().offset() + 1)
                .max()
                .orElse(0);
    }
}
