# whole-11: a slow broker's clock holds a bridged lane back

- **Found by** new seeds of the simulated run that has everything: 1000020199, 1000020292 and 1000020293.
- **How it showed.** The broker that led a bridge's copies was hours or days behind. That lane's time stood still, later stages waited for it, and a savepoint or a resize did not end. It was not run on a cluster.
  This breaks the manual's promise that one wrong clock keeps no lane behind by more than a few seconds. Seeds whose clock is set right again end with the right output.
- **Cause.** `SourceTime.of` bounds the time that a bridge has signed by the broker's stamp, so that a worker with a fast clock cannot take the lane into the future. A slow stamp bounds it too.
- **What would end it.** Bridges now go by the agreed clock, so rules 6 could do without that bound. It changes the times that replays, savepoints and `verify` work out, and was not tried.
- **Test.** `WholeRunTest.aBridgedLaneGoesOnWhileItsBrokersClockIsBehind`, which is expected to fail.
