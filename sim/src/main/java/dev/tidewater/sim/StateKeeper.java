package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.KeptStateCounts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// An operator who keeps the state after one accident. It says truly where each of the producers' partitions went
/// back to. It gives up an exchange's records or a bridge's copies only if a refusal asks for that,
/// and the refusal needs a reason.
final class StateKeeper implements Invariant {
    private final Map<SimPartition, Long> backup;
    private final Map<SimPartition, List<Stored>> gone;
    private final boolean hadPoint;
    private final KeptStateCounts kept;
    private final Map<String, Long> inputFrom = new TreeMap<>();
    private final Set<String> givenUp = new HashSet<>();
    private String refusal = "";

    /// @param noticed the partitions whose loss the job must know of
    /// @param gone the records that each partition has lost
    /// @param hadPoint whether a restore point is older than the backup
    StateKeeper(
            Map<SimPartition, Long> backup,
            List<SimPartition> noticed,
            Map<SimPartition, List<Stored>> gone,
            boolean hadPoint,
            KeptStateCounts kept) {
        this.backup = backup;
        this.gone = gone;
        this.hadPoint = hadPoint;
        this.kept = kept;
        noticed.stream()
                .filter(each -> Counting.INPUT_TOPICS.contains(each.name().topic()))
                .forEach(this::name);
        gone.keySet().stream()
                .filter(StateKeeper::isSource)
                .forEach(each -> kept.noteLoss(requireNonNull(gone.get(each))));
    }

    void onRefusal(String text) {
        refusal = text;
    }

    Recovery word() {
        List<String> asked =
                List.of(refusal.replaceFirst("(?s).* --give-up |.*", "").split(","));
        for (SimPartition partition : backup.keySet()) {
            boolean isAsked = asked.contains(partition.toString());
            if (isAsked && partition.name().topic().contains(".bridge.")) {
                if (!(hasBridgedTopicLost() && gone.containsKey(partition))) {
                    throw broken("%s can have lost no early copy, but: %s".formatted(partition, refusal));
                }
                givenUp.add(partition.toString()); // One accident loses no early copy, so this excuses no record.
            } else if (isAsked && partition.name().topic().contains(".exchange.")) {
                if (hadPoint && !(hasSourceLost() && gone.containsKey(partition))) {
                    throw broken("the records of %s could be made again, but: %s".formatted(partition, refusal));
                }
                if (givenUp.add(partition.toString())) {
                    kept.giveUp(gone.getOrDefault(partition, List.of()));
                    kept.giveUp(hadPoint ? List.of() : partition.recordsFrom(requireNonNull(backup.get(partition))));
                }
            }
        }
        return new Recovery.KeepState(new TreeMap<>(inputFrom), Set.copyOf(givenUp));
    }

    private void name(SimPartition partition) {
        inputFrom.put(partition.toString(), requireNonNull(backup.get(partition)));
    }

    private boolean hasSourceLost() {
        return gone.keySet().stream().anyMatch(StateKeeper::isSource);
    }

    private boolean hasBridgedTopicLost() {
        return gone.keySet().stream()
                .anyMatch(each -> Counting.INPUT_TOPICS.contains(each.name().topic()) && !isSource(each));
    }

    private static boolean isSource(SimPartition partition) {
        return partition.name().topic().equals("in");
    }
}
