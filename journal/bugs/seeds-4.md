# seeds-4: a move misses its named time when another takes its bin just before

**Open.**

- **Found by** the simulator: `AgreedTimeHolds` fails in seed 543779, which has no faults. It and [seeds-3](seeds-3.md) were the two failures among 4,231 such seeds.
- **How it shows.** At 2.05 s a move of a bin to `w3` is planned for 3.595 s. Another move takes it there at 2.47 s, and a rebalance takes it away again at 3.554 s. The first move is committed at 3.648 s, falls back, and cuts 54 ms late.
- **Cause.** As far as the ledger shows, a step with no time may be committed so shortly before another's named time that the other cannot meet it. That was not traced further.
- **Not tried,** for lack of time. Such a step could wait until the named time has passed.
- **Test.** `SeedsTest.aMoveKeepsItsNamedTimeThoughARebalanceWantsItsBinJustBefore` is expected to fail.
