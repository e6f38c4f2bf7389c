package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/// How far standbys have [LedgerRecord.Hedged] for a lane's bins. No input before that can be rejected, so what they
/// send is true for good, and needs no fence. See `journal/hedging.md`.
public final class Hedges {
    public static final int FORMAT = Formats.SEVENTH;

    /// Bins with the same times. See [LedgerRecord.Hedged] for those.
    public record Group(BinSet bins, long beforeMs, long eventsBeforeMs) {
        private Group with(BinSet others) {
            return new Group(others, beforeMs, eventsBeforeMs);
        }

        private boolean isWithin(Group other) {
            return beforeMs <= other.beforeMs && eventsBeforeMs <= other.eventsBeforeMs;
        }
    }

    private final List<Group> groups = new ArrayList<>();

    /// Whether a standby may have sent what counts on a bin's input of this time.
    ///
    /// @param isEvent whether it is an event that applies where it lies in the lane
    public boolean countOn(int bin, long timeMs, boolean isEvent) {
        return groups.stream()
                .anyMatch(group -> group.bins().contains(bin)
                        && (timeMs < group.beforeMs() || (isEvent && timeMs < group.eventsBeforeMs())));
    }

    void add(Group latest) {
        groups.replaceAll(
                group -> group.isWithin(latest) ? group.with(group.bins().minus(latest.bins())) : group);
        groups.add(latest);
        groups.removeIf(group -> group.bins().isEmpty());
    }

    /// Forgets the groups that no replay reaches any more.
    ///
    /// @param replayedFromMs gives the time of a bin's oldest checkpoint
    void prune(IntToLongFunction replayedFromMs) {
        groups.removeIf(group -> group.bins().stream()
                .allMatch(bin -> replayedFromMs.applyAsLong(bin) > Math.max(group.beforeMs(), group.eventsBeforeMs())));
    }

    /// Null if there are none.
    @Nullable
    List<Group> store() {
        return groups.isEmpty() ? null : List.copyOf(groups);
    }

    /// Replaces all that it has.
    void load(@Nullable List<Group> stored) {
        groups.clear();
        groups.addAll(stored == null ? List.of() : stored);
    }
}
