package dev.tidewater.core.restore;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Bridging;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// An input that the restored job reads from another topic than the savepoint's job did. Offsets cannot tell which
/// records have counted there, so the operator has to be told what to send.
///
/// @param bridging what the savepoint's job had declared, or null for a source
/// @param logsArrivals whether that job is known to have had the sixth format
record MovedInput(
        Succession succession, SavedStage stage, @Nullable Bridging bridging, boolean logsArrivals) {
    String topic() {
        return stage.name();
    }

    /// Whether the savepoint has records beyond its offsets, which is so if a bridge had input while it was taken.
    private boolean isRagged() {
        return !succession.copiedBy(stage).isEmpty();
    }

    /// Whether only a timestamp divides what has counted from the rest. The waiting records then belong to the rest.
    boolean isDividedByTime() {
        return bridging != null
                && bridging.time() instanceof BridgeTime.OwnTimestamps
                && !succession.saved().wasOffline()
                && isRagged();
    }

    /// Says which records of the former topic the restored job lacks.
    String rest() {
        String intro = topic() + " is another topic than the saved job read. ";
        if (bridging != null && isDividedByTime()) {
            return intro
                    + "What that one has with a timestamp of %s or later counts only if it is sent here."
                            .formatted(Instant.ofEpochMilli(succession.saved().timeMs() - bridging.delayMs()));
        }
        Map<Integer, Long> from = new TreeMap<>(requireNonNullElse(stage.bridgedFrom(), Map.of()));
        for (int index = 0; bridging == null && index < stage.partitions(); index++) {
            from.put(index, stage.lanes().get(index).resumeOffset());
        }
        Map<Integer, Long> beyond = new TreeMap<>(from);
        succession.copiedBy(stage).stream()
                .flatMap(copied -> copied.lanes().stream())
                .forEach(lane -> lane.forEach((partition, last) -> beyond.merge(partition, last + 1, Math::max)));
        String rest = intro
                + "What that one has from the offsets %s on counts only if it is sent here.".formatted(textOf(beyond));
        return !isRagged() || isDividedByArrivals() ? rest : rest + byLane(from);
    }

    /// Whether all lanes have the records before the same offsets, as the ferries' common log of arrivals sees to.
    private boolean isDividedByArrivals() {
        return logsArrivals && !succession.saved().wasOffline() && !succession.inheritsCopies(stage);
    }

    /// Names the records from some offsets on that are lacking too. Each lane has got to offsets of its own.
    private String byLane(Map<Integer, Long> from) {
        return succession.copiedBy(stage).stream()
                .map(copied -> IntStream.range(0, copied.lanes().size())
                        .mapToObj(lane -> {
                            Map<Integer, Long> next = new TreeMap<>(from);
                            copied.lanes()
                                    .get(lane)
                                    .forEach((partition, last) -> next.merge(partition, last + 1, Math::max));
                            return "lane %d of %d from %s"
                                    .formatted(lane, copied.lanes().size(), textOf(next));
                        })
                        .collect(joining("; ")))
                .collect(joining(
                        ". It also has to lie in the ranges of a second list: ",
                        " The bridge was still copying, so some lanes lack earlier records too. A record's lane is the"
                                + " partition that Kafka's Java producer would give its key among so many. Send it if it"
                                + " lies in its lane's range: ",
                        "."));
    }

    private String textOf(Map<Integer, Long> offsets) {
        return offsets.entrySet().stream()
                .map(each -> new Partition(topic(), each.getKey()) + "=" + each.getValue())
                .collect(joining(", "));
    }
}
