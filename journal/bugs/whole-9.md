# whole-9: `accept-loss` never ended after a resize had been undone

- **Found by** 600 new seeds of the simulated run that has everything, in seed 1000010165.
- **How it showed.** A loss undid a resize that had added a lane to a bridge's topic. A second loss emptied that lane, and the next `accept-loss` neither ended nor failed. It was not run on a cluster.
- **Cause.** The bridge's salvage still named the copies in that lane. Each rollback cuts such ranges at their lanes' ends, but only for the lanes of the present layout. So the search for survivors waited for records that were gone.
- **Fix.** `Salvages` cuts the ranges of all lanes that the last salvage names.
- **Cost.** One question about each such lane's end.
- **Test.** `WholeRunTest.aLossCanBeAcceptedAfterAResizeWasUndone`, whose seed failed before the fix.
