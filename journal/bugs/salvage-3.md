# salvage-3: the patrol left out the output from before a resize

It is a part of [J-2](J-2.md).

- **Found by** the outside test of losses in Kafka.
- **How it showed.** After a resize, a sink lost an earlier segment. No problem was named, though the former layout's restore points could have filled the hole.
- **Cause.** The patrol began at the layout's own first offset, since it could not tell which earlier holes were known.
- **Fix.** It reads the whole sink. A successor inherits [the ranges of the known holes](../accepted-holes.md), and a restored job learns them in its first pass. A pass also no longer skips the first offsets behind a trim.
- **Cost.** A pass over an inherited sink takes longer.
- **Tests.** `InheritedSinksTest.aHoleInTheOutputFromBeforeAResizeIsReported`, `aResizedJobPassesTheHolesThatWereAccepted` and `aRestoredJobPassesTheHolesThatItFindsAndReportsLaterOnes`.
