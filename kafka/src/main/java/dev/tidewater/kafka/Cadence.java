package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import dev.tidewater.core.log.Beat;

/// Keeps one log's requests to a [Beat]. Its times are those of [LoopTime].
final class Cadence {
    private static final int BEATS_PER_TRICKLE = 10;
    private static final int TRIPS_PER_TRICKLE = 6;
    private static final long LONGEST_TRIPS_NS = 80 * MS;

    /// The operator's, which holds where the cluster's beat is shorter.
    private final long leastNs;

    private long beatNs;
    /// What the wall clock showed at the time 0.
    private long originNs;

    Cadence(long leastNs) {
        this.leastNs = leastNs;
        this.beatNs = leastNs;
    }

    void keep(Beat beat, long wallAtZeroNs) {
        beatNs = Math.max(leastNs, beat.lengthMs() > 1 ? beat.lengthMs() * MS : 0);
        originNs = wallAtZeroNs;
    }

    /// A selector counts whole milliseconds, so it cannot keep to a finer grid.
    private boolean hasGrid() {
        return beatNs > MS;
    }

    /// When a reader that has caught up may next ask for input.
    long fetchAfter(long askedNs) {
        return hasGrid() ? next(askedNs, beatNs) : askedNs + beatNs;
    }

    /// The same for a reader that lets records gather for a while after each answer.
    long gatherAfter(long askedNs, long answeredNs, long gatherNs) {
        return fetchAfter(Math.max(askedNs, answeredNs + gatherNs - beatNs));
    }

    /// How much sooner than that it may ask, to share a wake-up.
    long slackNs() {
        return hasGrid() ? 0 : beatNs / 4;
    }

    /// How long output may wait for the rest of the input that came with its own.
    long holdNs() {
        return hasGrid() ? beatNs / 2 : 0;
    }

    /// When an appender that gathers may next send a small batch.
    long trickleAfter(long sentNs, long tripNs) {
        long tripsNs = Math.min(TRIPS_PER_TRICKLE * tripNs, LONGEST_TRIPS_NS);
        long periodNs = BEATS_PER_TRICKLE * beatNs;
        return hasGrid() ? next(sentNs + Math.max(0, tripsNs - periodNs), periodNs) : sentNs + tripsNs;
    }

    private long next(long afterNs, long periodNs) {
        return afterNs + Beat.untilNext(originNs + afterNs, periodNs);
    }
}
