# users-2: one record that was ahead made a mirror's time leap for good

- **Found by** the outside test of the clients and connectors.
- **How it showed.** A bridged topic was steadily an hour behind, and one record was 20 s ahead of its neighbours. Time leapt to the present 5 s later, and all 485 later records counted an hour late.
- **Cause.** Only a record that was newer than all before it showed that the source went on. Stamps in whole minutes did the same.
- **Fix.** While a source is behind, so does any record that is stamped up to an hour before the bridge's time.
- **What is left.** An odd record that is read before any follows it is believed, so the next 20 s of records take its time.
- **Cost.** Such a source holds its timers for as long as it writes those records.
- **Tests.** `FerryTest.aMirrorDoesNotLeapWhileItsRecordsAreOlderThanAnOddOne` and `norWhileTheyAreStampedInWholeMinutes`.

**Ended in 0.5.0** by [declared time](../declared-bridge-time.md). `Dating` is gone, and no record is judged by its neighbours.
