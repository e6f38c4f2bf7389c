# slow-1: A slow worker among busy ones loses its bins late

**Fixed.**

- **Found by** `bench G1` and its variants on an overloaded machine: see [slow workers](../slow-workers.md#results).
- **How it shows.** The bins were gone after 3 to 10 s. Every output was right.
- **Cause.** Not traced. A worker must be four times as late as its peers, and each of its bins needs a warm standby. On that machine peers were often 100 ms late, and standbys sometimes over 2 s.
- **Test.** `DemotionTest.aSlowWorkerAmongBusyOnesSoonLosesItsBins` failed, in simulated time. Among peers that are slowed five times, a worker that is slowed forty times still had its bins after 20 s, and was 12 s behind.
  The peers kept up with their own bins, but about half of all bins had no warm standby. Among peers that are slowed three or four times, it lost its bins within 1.4 s.

## On a quiet machine

One run each at cee1e6c0, on 32 cores, with every output right:

- **Slowed 40 times,** the worker lost its bins, and no output waited more than 1.22 s.
- **Slowed 10 times,** it was not demoted in 60 s. It still kept up, with a median delay of 29 ms, which is under the 50 ms that counts. But the p99 of its scores went from 10 to 100 ms, that of alerts from 26 to 197,
  and that of vehicles' windows from 18 to 660. The rule looks at means, and would need to look at the tail.

## Since then

A worker that [stutters](../slow-workers.md#stutters-single-stalls-and-cold-code) is now demoted. In the simulator, output is prompt again within 1.5 s. That has not been run on a quiet machine.
With a load of 100, one run at 2,000 events/s took 6.13 s, with every output right.

[The controller](../controller.md) demotes the test's worker within 0.8 s. Its only standby is slowed five times, is cold, and cannot catch up, so the bins still stayed for longer than the test allows.
The test passes since the writer reports early, releases where it stands, and has its bins copied with no wait. Which of the three it needs was not tried.
