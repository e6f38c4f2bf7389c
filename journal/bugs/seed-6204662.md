# Seed 6204662: savepoints fail just after a long suspension

- **Found by** new seeds of the simulator, in the last checks of 0.6.0.
- **How it showed.** The only coordinator had been suspended for 90 s. In the two seconds after it woke, it ordered two savepoints for times that the lanes had passed. Each failed with that reason after its retries.
- **Cause.** The leader's time was still that of before the suspension, as the times in its orders show, and its retries reach only about half a minute further. We did not see when it catches up.
- **Fix.** From the second attempt on, the time follows the lanes' latest marked output, as far as some broker's clock shows it too. Going by the lanes alone would order a savepoint for a time that they had leapt to, and going by a broker alone would let its wrong clock do so.
- **Test.** `SavepointsTest.aSavepointWorksJustAfterMostNodesWereSuspended`. It needs a worker that ran on meanwhile, while most nodes wake with clocks that are 90 s behind. Suspending only the coordinators, or all nodes, does not show it.
