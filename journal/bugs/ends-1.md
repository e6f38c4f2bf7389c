# ends-1: A bin went back past a checkpoint that holds lost input, and dropped new output

- **Found by** the outside test of restores.
- **How it showed.** Kafka and the store were put back, and the loss was accepted before the store was repaired. 204 of 282 new inputs had no output, and `status` showed no problem.
- **Cause.** `BinLoader` replaced the damaged checkpoint with an earlier one or the lane's start, and replayed only the input that had survived. The bin's ordinals were then lower than those already sent, so new output passed for a repeat.
- **Fix.** If the lane has gone back to a place between a stand-in and the damaged checkpoint, the bin waits and tries the checkpoint again. A reserve that the leader offers ([kept-2](kept-2.md)) is still used, unless the bin had been open already.
- **Cost.** Such a bin waits for a disk or a backup, even if its checkpoint happens to hold no lost input.
- **The same with a reserve.** An owner opened a checkpoint that lies exactly at the loss, and recorded its counts without digests. Its successor took a reserve, and dropped new output just as silently.
  While the checkpoint lies there, `ReplayCheck` now demands that each count is reached by the cut's time. Otherwise the bin stops as diverged, and goes on after the repair.
- **Tests.** `LostInputCheckpointTest`, `DoubleLossTest.aReserveDropsNoOutputAfterAnOwnerHasCountedLostInput`
