# whole-11: a slow broker's clock holds a bridged lane back

- **Found by** new seeds of the simulated run that has everything: 1000020199, 1000020292 and 1000020293.
- **How it showed.** The broker that led a bridge's copies was hours or days behind. That lane's time stood still, later stages waited for it, and a savepoint or a resize did not end. It was not run on a cluster.
  This breaks the manual's promise that one wrong clock keeps no lane behind by more than a few seconds. Seeds whose clock is set right again end with the right output.
- **Cause.** `SourceTime.of` bounds the time that a bridge has signed by the broker's stamp, so that a worker with a fast clock cannot take the lane into the future. A slow stamp bounds it too.
- **Fix.** From format 7, a ferry sends `VouchedFrontier`s, which no stamp bounds. It does so only within 10 s of seeing a broker's clock over 5 s behind, and only while its own clock and the leader's time both bear the present out.
  With arrival time, a copy moves its lane's time itself, so such a frontier goes before each new millisecond's copies.
- **Not chosen.** Dropping the bound for all frontiers is simpler, but a lane cannot come back from a leap without an operator. So the bound stays wherever no clock has been outvoted.
- **What it leaves.** Copies that land before the ferry has seen the slow stamp count at their lane's last time. It was not run on a cluster.
- **Tests.** `WholeRunTest.aBridgedLaneGoesOnWhileItsBrokersClockIsBehind` and `ArrivalOrderTest`. The three seeds pass, as do 28 new runs with a wrong clock.
