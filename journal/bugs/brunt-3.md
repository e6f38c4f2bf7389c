# brunt-3: a bad length in a batch on the leader halted the job for a false loss

It is a case of [late-1](late-1.md).

- **Found by** the outside test of the fixes to the engine and brokers.
- **How it showed.** The lowest bit of one batch's length was flipped on the leader's disk. The lane's answers all came from a follower, and then the job waited for `accept-loss`, although two replicas were sound.
- **Cause.** A broker finds an offset by stepping from batch to batch by their lengths, so it finds nothing behind a bad one. Its empty answer about a landmark was that of a log with a hole at its end.
- **Fix.** Before such an answer counts as a loss, `EdgeSearch` looks for the last batch that the broker can find. If that one is damaged, or the bytes after it begin a batch that the broker could not find, the reader turns to the followers as for any other damage.
- **Not chosen.** Asking the followers after every empty answer would hide a real hole at the end of the leader's log, which a sink's consumers do meet.
- **Cost.** A real hole at a log's end is reported a few requests later, about twice the logarithm of its size. A sound log costs nothing. If no replica can show the landmark, it counts as lost ([brink-1](brink-1.md)).
- **Tests.** `StandInTest.aLandmarkThatABadLengthHidesIsNoLoss`, and `aHoleAtTheEndOfTheLeaderAloneIsALoss` for the other side.
- **On real brokers.** The outside test's script passed, but the patrol had stopped that broker before the lanes were read. So we also changed a length by 1, -1 and 65,536 on the leader of three brokers, and asked about a later landmark at once. Each time the reader named the damage and found no loss.

## What remains of late-1

By our reading, a bad length can still pass for a loss in two cases. If a later segment exists, the broker answers with its first batch, as it does for a hole in the middle.
And a length that reaches beyond the file hides its own batch, which nothing shows if it is the log's first or if the batch before it fills the whole fetch.
