# seeds-3: a move missed its named time behind one that waited for a bridge

- **Found by** the simulator: `AgreedTimeHolds` failed in seed 524359, which has no faults. Seed 5005922 at 1bc6c329 has the same story.
- **How it showed.** A bin that reads a bridge was moved at 1.4 s, while the bridge's time rested. At 1.9 s a second move of it was planned for 2.9 s. The first handoff ended at 6.1 s, and the second then fell back and cut at 5.9 s.
- **Cause.** Since [seeds-1](seeds-1.md) the first handoff waits for its agreed time, and no step is committed while its bins are changing hands. When the rest ends, the lane's time leaps past both.
- **Fix.** In a job with a bridge, a timed step is rolled back if an earlier step still has one of its bins 0.1 s before its time. `moves` says why, and `--wait` fails. The invariant is unchanged.
- **Not built.** To keep the time, the second handoff's record would have to be in the lane before the first one ends, and the ledger keeps one transfer for each bin. Ending the first early only makes that one fall back.
- **Cost.** Such a move has to be ordered again. That is also so if a fault held the earlier step up.
- **Tests.** `RestingBridgeTest`, with times on both sides of the rest's end, and `SeedsTest.aTimedMoveDoesNotCutLateBehindOneThatWaitsForABridge`
