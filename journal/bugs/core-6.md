# core-6: Uneven racks gave too few standbys

- **Found by** the outside test of the core.
- **How it showed.** With `standbys = 2` and one worker in the other rack, 24 of 32 bins had one.
- **Cause.** Only the farthest workers were candidates, however few.
- **Fix.** `Followers` fills tiers of distance, the farthest first, until there are enough.
- **Cost.** None.
- **Test.** `StandbysTest.whereTheOtherRackHasTooFewWorkersTheSecondStandbyIsOnAnotherMachine`
