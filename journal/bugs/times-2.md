# times-2: one compressed batch filled the heap, if its source waited

- **Found by** the outside test of the fixes to events' times.
- **How it showed.** After one misplaced record, a batch of 200,000 records of 10 kB, 1.8 MB on the broker, ended a worker of 512m at every start. 0.3.0 got through it.
- **Cause.** It came with the fix of [core-1](core-1.md). A batch has one timestamp, so all of it waits in one millisecond of the agenda, and that came back from its pages at once.
- **Fix.** Each page of a source's agenda knows its least cause, and pages come back in that order. Once 64 KiB of a millisecond's events are on the heap, those before the next page's least cause
  are applied as a portion, and the others go back. The order is unchanged.
- **Cost.** The least cause is not stored, so no format changes, and after a restore such a crowd's pages are all read and written once more. The index of pages stays on the heap, at about 1% of their size.
  Timers and exchange records still come back at once ([K1-20](K1-20.md)).
- **Test.** `PortionsTest`.
