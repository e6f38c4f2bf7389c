# J-52: a live savepoint and a resize wait for the next checkpoints

- **Found by** a review of the history. `ResizeLossTest` had its rarest checkpoints moved from 300 s to 30 s after it failed.
- **How it shows.** With 300 s put back, 21 of its 34 cases failed. In those that we looked at, the resize had been taking its savepoint for 100 s, which is the test's limit.
- **Cause.** A bin's share of a live savepoint is exported only once the bin has a later checkpoint (`Saving.isSettledBy`), and `Checkpointer` did not shorten its rest for that.
- **Effect.** The command took up to a `checkpoint-interval` longer, and nothing was trimmed meanwhile. No result was wrong.
- **Fix.** While a savepoint waits for a lane's checkpoints, a rest lasts at most 10 s. An overloaded store still stretches it.
- **Cost.** A job with a long interval takes a few more checkpoints during a savepoint. Nothing changes with the default interval.
- **Test.** `ResizeLossTest.aResizeDoesNotWaitOutALongCheckpointInterval` shows it.
