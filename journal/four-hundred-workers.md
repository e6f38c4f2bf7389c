# 400 workers on their own machines

## The question

At [a tenth of the size](a-tenth-of-the-size.md), a takeover waited only for its own lane, and alerts took 1.5 times as long as scores. Since then, standbys hedge for a late owner, and each lane keeps few readers.
But every alert and window still depends on all first-stage workers, and the leader hears from all of them. With 400 workers, some are always slow, which one machine cannot show.

Does the fleet job now come near the bare log at 2M events/s, through a drain of a tenth and the faults of S1? And if not, what does it wait for? [0.6.0 waited seconds](where-the-time-goes.md) for its slowest machines.
