# users-2: one record that was ahead made a mirror's time leap for good

- **Found by** the outside test of the clients and connectors.
- **How it showed.** A bridged topic was steadily an hour behind, and one record was 20 s ahead of its neighbours. Time leapt to the present 5 s later, and all 485 later records counted an hour late.
- **Cause.** Only a record that was newer than all before it showed that the source went on. Stamps in whole minutes did the same.
- **Fix.** While a source is behind, so does any record that is stamped up to an hour before the bridge's time.
- **What is left.** An odd record that is read before any follows it is believed, so the next 20 s of records take its time.
- **Cost.** Such a source holds its timers for as long as it writes those records.
- **Tests.** `FerryTest.aMirrorDoesNotLeapWhileItsRecordsAreOlderThanAnOddOne` and `norWhileTheyAreStampedInWholeMinutes`.

**Ended in 0.5.0** by [declared time](../declared-bridge-time.md). `Dating` is gone, and no record is judged by its neighbours.

## What is left in a job from before 0.5.0

Until such a job declares a lateness, a pause of 5 s in its mirror takes its time to the present, and later records count on arrival. `status` asks for the declaration as long as the topic is behind. `ArrearsTest` pins it.

No program can avoid that. The manual of 0.4.0 promises that time leaps to the present 5 s after a history ends, which is what closes the last windows of a replay. A mirror that pauses and a replay that has ended leave the same log for as long as the pause lasts.
Holding time for the mirror would thus hold the replay's windows for good, and keeping the lag would hold them for the history's age. Only the job's author knows which it is, and [declares it](../declared-bridge-time.md).
