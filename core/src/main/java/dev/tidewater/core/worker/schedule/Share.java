package dev.tidewater.core.worker.schedule;

/// The kinds of work that share a writer's thread, in the order in which the [Scheduler] serves them.
public enum Share {
    /// The events of the sources' lanes. Each cursor gets one full turn in every round, so they need no slice.
    EVENTS(0),
    /// The records and timers of the exchanges' lanes.
    LATER_STAGES(1_000),
    /// Opening bins and scanning sinks. That calls no job code, so it goes on while job code rests.
    LOADS(1_000),
    /// Bins whose output waits until they have caught up.
    REPLAYS(1_000),
    /// The sources' timers and windows that events can pass, and the totals of what they send.
    TIMERS(1_000),
    /// Working out the results of windows that will close soon.
    DRAFTS(250),
    /// Bins that catch up for a move, while their owner still sends for them.
    FOLLOWERS(250),
    /// Standbys that send for a late owner. Beside followers these get only their least part, since a move may be what
    /// ends the owner's delay. See `journal/late-relief.md`.
    HEDGES(1_000),
    /// These get their slice only in a duty cycle that has had no other work.
    STANDBYS(200);

    /// How long fresh events may be kept waiting for its sake. The shares before it use up the same time.
    final long sliceNs;

    Share(long sliceUs) {
        this.sliceNs = sliceUs * 1_000;
    }
}
