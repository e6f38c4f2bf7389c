# J-52: a live savepoint and a resize wait for the next checkpoints

- **Found by** a review of the history. `ResizeLossTest` had its rarest checkpoints moved from 300 s to 30 s after it failed. It is open.
- **How it shows.** With 300 s put back, 21 of its 34 cases failed. In those that we looked at, the resize had been taking its savepoint for 100 s, which is the test's limit.
- **Cause.** A bin's share of a live savepoint is exported only once the bin has a later checkpoint (`Saving.isSettledBy`), and `Checkpointer` does not shorten its rest for that.
- **Effect.** The command takes up to a `checkpoint-interval` longer, and nothing is trimmed meanwhile. No result is wrong.
- **Test.** `ResizeLossTest.aResizeDoesNotWaitOutALongCheckpointInterval` is expected to fail.
