# losses-3: an acceptance never ended if the sink's records kept expiring

- **Found by** the outside test of accepted losses.
- **How it showed.** A sink kept 15 s. One bin stopped as not deterministic, and after `accept-loss` all eight stopped for expired output. Eight more acceptances each ended in a new loss.
- **Causes.** Accepting a divergence dropped the marks of the whole lane, so every scan began at the checkpoint. And an accepted expiry covered only what had gone when it was found.
- **Fix.** Only the bins that diverged lose their marks and cuts. After an expiry or a divergence has been accepted, a scan does without any record from before that acceptance which has gone, and reads the rest.
- **Cost.** A field in a lane's summary, in format 4. A diverged bin sends again what has expired of its output since the checkpoint.
- **What is left.** After a log has gone back, scans still begin at the checkpoints. If that output has expired, it takes a second acceptance.
- **Tests.** `AcceptedLossTest.oneAcceptanceDoesForAStoppedBinWhoseOutputHasExpired` and `ExpiredSinksTest.anAcceptanceCoversWhatHasExpiredSinceTheLossWasFound`
