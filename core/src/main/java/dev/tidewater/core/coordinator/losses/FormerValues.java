package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.Layout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/// Looks after the values that the keys of compacted sinks get again after a rollback. Kafka removes one as soon as it
/// compacts the doubted record that has replaced it.
public final class FormerValues {
    /// Whether Kafka has to leave the compacted sinks alone.
    public enum Need {
        UNKNOWN,
        YES,
        NO
    }

    private FormerValues() {}

    static Need need(Layout layout, Lookout lookout) {
        if (!lookout.halted().isEmpty() || lookout.lanes().stream().anyMatch(lane -> isToRestore(layout, lane))) {
            return Need.YES;
        }
        return lookout.hasLookedAtAll() ? Need.NO : Need.UNKNOWN;
    }

    private static boolean isToRestore(Layout layout, Lane lane) {
        LaneLedger ledger = lane.ledger();
        Rollback last = lane.isOpen() ? ledger.rewinds().lastRollback() : null;
        List<Partition> sinks = layout.stage(lane.id().stage()).sinks(lane.id().index());
        return last != null
                && IntStream.range(0, sinks.size())
                        .anyMatch(sink -> last.doubted().get(sink).count() > 0
                                && layout.graph()
                                        .wiring()
                                        .compacts(sinks.get(sink).topic()))
                && !ledger.all().stream().allMatch(bin -> ledger.hasBeenOwnedSince(last, bin));
    }

    /// @param compactedToMs for each compacted sink, the time after which Kafka has compacted none of its records
    /// @param leapMs how far its clocks may have been ahead, so that it has compacted that much more
    /// @throws CompletionException if a sink that is not given up may have lost such values
    static void demand(
            List<Outcome.Sent> abandoned,
            Map<String, Long> compactedToMs,
            long leapMs,
            Set<String> givenUp,
            Remains remains) {
        List<String> sinks = abandoned.stream()
                .filter(sent -> {
                    Long toMs = compactedToMs.get(sent.sink().topic());
                    return toMs != null
                            && remains.first(sent.sink(), sent.offsets().from(), new FirstRecord.Any())
                                            .stampMs()
                                    <= toMs + leapMs;
                })
                .map(sent -> sent.sink().topic())
                .filter(sink -> !givenUp.contains(sink))
                .distinct()
                .toList();
        if (!sinks.isEmpty()) {
            throw new CompletionException(
                    ("abandoned output is older than the compaction lag of %1$s, so Kafka may have removed the values that it replaced."
                                    + " Such a key would get a tombstone, unless the replay writes to it. To go on all the same, give the command with --give-up %1$s")
                            .formatted(String.join(",", sinks)),
                    null);
        }
    }
}
