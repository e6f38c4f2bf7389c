# times-1: `key` showed old state while a source waited

- **Found by** the outside test of the fixes to events' times.
- **How it showed.** With a transaction open in another partition, it gave 1 of 11 saved events after ten seconds.
- **Cause.** The events had been read, but lay in the agenda.
- **Fix.** An answer also waits until nothing is due up to the largest timestamp that the lane had read. See [views-1](views-1.md) for later stages.
- **Cost.** None.
- **Test.** `StraysTest.aLookupWaitsForTheEventsThatALaneHoldsBack`
