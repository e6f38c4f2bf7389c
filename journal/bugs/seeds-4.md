# seeds-4: a timed move missed its time, since another move took its bin away just before

- **Found by** the simulator: seeds 543779 and 2004083 (at 9cea8659) broke `AgreedTimeHolds`.
- **How it showed.** Another plan had brought a timed move's bin to its destination early. A third took it away as the time came, and the timed move then fetched it back, late. Output was right.
- **Cause.** A timed move assigns its bins half a second or more ahead, which keeps other steps off them. Since [trace-1](trace-1.md), one whose bins are there already waits for its time, and kept nobody off.
- **Fix.** From when it would have assigned them, other steps for those bins wait until it has ended, unless they name a time that is no later. The invariant is unchanged, and both seeds pass.
- **Cost.** Such a step waits for up to 0.5 s, or 1.5 s in a job with a bridge.
- **Tests.** `MoveTest.binsThatHaveArrivedEarlyAreNotTakenAwayJustBeforeTheirTime`, `SeedsTest.aMoveKeepsItsNamedTimeThoughARebalanceWantsItsBinJustBefore`
