# seeds-3: a move misses its named time behind one that waits for a bridge

**Open.**

- **Found by** the simulator: `AgreedTimeHolds` fails in seed 524359, which has no faults. Seed 5005922 at 1bc6c329 has the same story.
- **How it shows.** A bin that reads a bridge is moved at 1.4 s, while the bridge's time rests. At 1.9 s a second move of it is planned for 2.9 s. The first handoff ends at 6.1 s, and the second then falls back and cuts at 5.9 s.
- **Cause.** Since [seeds-1](seeds-1.md) the first handoff waits for its agreed time, and no step is committed while its bins are changing hands. When the rest ends, the lane's time leaps past both.
- **Not built.** The second handoff's record would have to be in the lane before the first one ends, and the ledger keeps one transfer for each bin. Ending the first early only makes that one fall back.
  Holding it back while time rests would take a new report to the leader, and would not help two moves that both name a time. The fix of [seeds-4](seeds-4.md) does not change it.
- **Test.** `RestingBridgeTest.soDoesAMoveAtANamedTimeThatFollowsOneDuringIt` is expected to fail. Its output is right.
