# Seed 6204627: a final savepoint does not end

- **Found by** new seeds of the simulator, in the last checks of 0.6.0.
- **How it showed.** A bin was cut and exported for a final savepoint, and then handed over with the stop's time as its cut. Its new owner never reported its output, so an exchange waited and one bin was never cut. The run also had a damaged store and a wrong clock.
- **Cause.** It was not traced, and no fix was tried. The seed passes at 5b5dccbd, but any change of timing alters a seed's run, so that does not show a regression.
- **Test.** `SeedsTest.aFinalSavepointEndsThoughABinMovesAfterItsCut`, which is expected to fail. A change to the engine's timing can take its trigger away.

Seeds 6212565 and 6213178 end in the same way, with a final savepoint that waits for bins to report their output. We did not replay them, and `SeedsTest` pins both.
