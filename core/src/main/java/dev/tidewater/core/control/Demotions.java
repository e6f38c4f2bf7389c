package dev.tidewater.core.control;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/// The workers that count as slow, and for how long each has to be well before it no longer does.
final class Demotions {
    private static final long CALM_MS = 60_000;
    /// While the others lack the capacity, a worker only has to be able to work, and for only so long.
    private static final long NEEDED_CALM_MS = 5_000;
    /// Both times double with each relapse, up to so often.
    private static final int MOST_DOUBLINGS = 5;
    /// A relapse after so long is a new fault, and a worker that is unheard for so long is gone.
    private static final long MEMORY_MS = 3_600_000;

    private static final class Spell {
        final long beganMs;
        final int relapses;
        boolean isOver;
        long seenMs;
        long unwellMs;
        long unableMs;

        Spell(long beganMs, int relapses) {
            this.beganMs = beganMs;
            this.relapses = relapses;
            seenMs = beganMs;
            unwellMs = beganMs;
            unableMs = beganMs;
        }
    }

    /// Each worker's latest.
    private final SortedMap<String, Spell> spells = new TreeMap<>();

    boolean contains(String worker) {
        Spell spell = spells.get(worker);
        return spell != null && !spell.isOver;
    }

    List<String> workers() {
        return spells.keySet().stream().filter(this::contains).toList();
    }

    /// Returns whether that is news.
    boolean add(String worker, long nowMs) {
        if (contains(worker)) {
            return false;
        }
        spells.values().removeIf(spell -> spell.isOver && nowMs - spell.seenMs > MEMORY_MS);
        spells.compute(worker, (_, last) -> new Spell(nowMs, last == null ? 0 : last.relapses + 1));
        return true;
    }

    void end(String worker) {
        requireNonNull(spells.get(worker)).isOver = true;
    }

    /// How a demoted worker's writers are doing.
    ///
    /// @param restartedMs a restart is how an operator says that the machine has been mended
    record Health(boolean isHeard, boolean isAble, boolean isWell, long restartedMs) {}

    /// Returns whether the worker's demotion is to end.
    boolean review(String worker, Health health, boolean isNeeded, long nowMs) {
        Spell spell = requireNonNull(spells.get(worker));
        spell.seenMs = health.isHeard() ? nowMs : spell.seenMs;
        spell.unableMs = health.isHeard() && health.isAble() ? spell.unableMs : nowMs;
        spell.unwellMs = health.isHeard() && health.isWell() ? spell.unwellMs : nowMs;
        int doublings = Math.min(spell.relapses, MOST_DOUBLINGS);
        return nowMs - spell.unwellMs >= CALM_MS << doublings
                || (isNeeded && nowMs - spell.unableMs >= NEEDED_CALM_MS << doublings)
                || health.restartedMs() > spell.beganMs
                || nowMs - spell.seenMs > MEMORY_MS;
    }
}
