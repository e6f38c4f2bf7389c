# record-3: after `accept-loss`, a bridge skipped inputs that had survived

**Open** for misplaced events.

- **Found by** the outside test of the core.
- **How it showed.** The brokers' disks went back to when a bridge had a backlog. All 1,100 inputs were still in the bridged topic, and 100 were counted.
- **Cause.** The copies were lost, but the bridge's progress went back only for a loss in the bridged topic itself.
- **Fix.** A loss in a home lane halts the bridge's lane too, which then copies its topic from the start. Home bins drop the copies that they have had.
- **Failed attempt.** That alone still lost input if the ferry's next batch had reached the lane after the loss: the lost copies then looked like repeats. The bins now pass over what has come since the loss,
  and get it anew. Passing over all since their checkpoints caused [losses-1](losses-1.md).
- **Cost.** The lane's new input waits until the whole topic has been read again.
- **What is left.** A second copy may get a later time, and its output then comes twice, as in [K2-49](K2-49.md).
  Nothing forwards a misplaced event again if only its home lane has lost the copy, so state can lack it. `AcceptedLossTest.aMisplacedEventWhoseCopyIsLostCountsOnce` is expected to fail. No fix was tried:
  the other lanes would have to go back to before that copy, which their checkpoints may have passed. An exchange's lost records should be alike, and were not run.
- **Tests.** `AcceptedLossTest.aBridgeCopiesAgainWhatItsHomeLaneHasLost` and `aBridgesLostCopiesCountThoughALaterOneHasReachedTheirLane`
