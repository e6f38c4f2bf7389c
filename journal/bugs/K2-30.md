# K2-30: A takeover ignores disk space

**Open.**

- **Found by** a reading of the manual and the journal.
- **How it shows.** A lost worker's bins go to a disk with no room, though another has some.
- **Cause.** `Placer` goes by counts of bins and by spare time alone.
- **What was tried.** No fix yet.
- **Test.** `ShortfallsTest.aTakeoverOverfillsNoDiskWhileAnotherHasRoom` is expected to fail.
