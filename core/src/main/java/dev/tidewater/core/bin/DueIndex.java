package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/// Narrows down which of an agenda's due moments may hold a key's timers.
///
/// While a crowded moment is worked off, hundreds of sparse ones fall due behind it. If each event searched them all,
/// events would slow the timers, and more moments would pile up.
final class DueIndex {
    private final NavigableMap<Long, Moment> moments;
    private final List<Moment> crowded = new ArrayList<>();
    /// The hashes of the keys in the other moments. Some of their timers may have been applied since.
    private final Set<Integer> sparse = new HashSet<>();

    private long throughTurn = Long.MIN_VALUE;
    /// No moment lies between [#throughTurn] and this one.
    private long nextTurn = Long.MIN_VALUE;

    /// `moments` are by [Turn].
    DueIndex(NavigableMap<Long, Moment> moments) {
        this.moments = moments;
    }

    /// The last turn that it covers.
    long throughTurn() {
        return throughTurn;
    }

    /// Hears of a new entry. Returns false if that is among those that it covers, so that it has to be dropped.
    boolean survives(long turn) {
        nextTurn = Math.min(nextTurn, turn);
        return turn > throughTurn;
    }

    /// In order, the moments up to `turn`, or at least those with a timer that starts with `prefix`.
    Collection<Moment> candidates(long turn, Slice prefix) {
        if (turn >= nextTurn) {
            moments.subMap(throughTurn, false, turn, true).values().forEach(this::add);
            nextTurn = requireNonNullElse(moments.higherKey(turn), Turn.NEVER);
        }
        throughTurn = Math.max(throughTurn, turn);
        return turn < throughTurn || sparse.contains(Entries.keyHashOf(prefix))
                ? moments.headMap(turn, true).values()
                : crowded;
    }

    private void add(Moment moment) {
        if (moment.isCrowded()) {
            crowded.add(moment);
        } else {
            moment.rest().forEach(timer -> sparse.add(Entries.keyHashOf(timer)));
        }
    }
}
