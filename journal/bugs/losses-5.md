# losses-5: a frontier that landed after a loss made later stages count the lost copies twice

- **Found by** a rerun of the outside test of accepted losses, in a scene that had passed before. It depends on chance, and showed with and without the first fix of [losses-1](losses-1.md).
- **How it showed.** An idle bridge's lane lost 300 copies. Of 400 inputs the first stage counted 400, and the second 700.
- **Cause.** The simulator shows the same when the ferry's next frontier reaches the lane after the loss. The second copies then take its time, so an exchange does not know them for repeats. The cluster's records were not examined.
- **Fix.** A bridge's home lane passes over all but upgrades between the loss and the acceptance, whether or not a copy is among it.
- **Cost.** None beyond that of losses-1.
- **Test.** `AcceptedLossTest.aFrontierSinceTheLossDoesNotMakeALaterStageCountTwice`. The script passed twice more after the fix of [late-3](late-3.md).
