package dev.tidewater.core.ledger;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/// How far standbys have [LedgerRecord.Hedged] for a lane's bins. No input before that can be rejected, so what they
/// send is true for good, and needs no fence. See `journal/hedging.md`.
public final class Hedges {
    public static final int FORMAT = Formats.SEVENTH;

    /// Bins with the same time.
    public record Group(BinSet bins, long beforeMs) {}

    /// No bin is in two.
    private final List<Group> groups = new ArrayList<>();

    /// Whether a standby may have sent what counts on a bin's input of this time.
    public boolean countOn(int bin, long timeMs) {
        return groups.stream()
                .anyMatch(group -> timeMs < group.beforeMs() && group.bins().contains(bin));
    }

    void add(BinSet bins, long beforeMs) {
        BinSet raised = groups.stream()
                .filter(group -> group.beforeMs() >= beforeMs)
                .map(Group::bins)
                .reduce(bins, BinSet::minus);
        groups.replaceAll(group -> new Group(group.bins().minus(raised), group.beforeMs()));
        groups.add(new Group(raised, beforeMs));
        groups.removeIf(group -> group.bins().isEmpty());
    }

    /// Forgets the groups that no replay reaches any more.
    ///
    /// @param replayedFromMs gives the time of a bin's oldest checkpoint
    void prune(IntToLongFunction replayedFromMs) {
        groups.removeIf(
                group -> group.bins().stream().allMatch(bin -> replayedFromMs.applyAsLong(bin) > group.beforeMs()));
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
