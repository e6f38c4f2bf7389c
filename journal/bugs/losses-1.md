# losses-1: `accept-loss` dropped bridged inputs whose copies had survived

- **Found by** the outside test of accepted losses. It came with the fix of [record-3](record-3.md), and was never released.
- **How it showed.** A bridged topic's retention had removed 200 originals when their home lane lost its last seconds. The lane still held the copies of 250 inputs, and state counted 50.
- **Cause.** If a copy had reached the lane after the loss, the bins passed over all since their checkpoints, and counted on the bridge to copy it again.
- **Fix.** They replay up to the loss, and pass over only what came between it and the acceptance. The rewind records where that ends.
- **Cost.** A field in a rewind, in format 4. A copy that landed between the loss and the halt counts only if its original is still there at the acceptance.
  Older workers cannot pass over a part of a lane, so a loss of copies is accepted only once every node is new.
- **Tests.** `AcceptedLossTest.copiesThatSurvivedCountThoughTheirOriginalsAreGone` and `lostCopiesAreAcceptedOnlyOnceNoOlderNodeIsLeft`
