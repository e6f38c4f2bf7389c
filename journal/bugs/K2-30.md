# K2-30: A takeover ignored disk space

- **Found by** a reading of the manual and the journal.
- **How it showed.** In a test, a lost worker's bins went to a disk with no room, though another had some.
- **Cause.** `Placer` went by counts of bins and by spare time alone.
- **Fix.** Bins that no follower has go to workers whose disks they would fill to 75% at most, if there are any.
- **Cost.** Fewer workers may share the loading. A leader knows no sizes until workers have reported them.
- **Test.** `ShortfallsTest.aTakeoverOverfillsNoDiskWhileAnotherHasRoom`
