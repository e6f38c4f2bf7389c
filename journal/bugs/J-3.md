# J-3: a deposed leader could overwrite newer landmarks

- **Found by** a review of the journal.
- **How it showed.** We never provoked it on a real cluster. A leader that was paused between reading a page of the logbook and writing it would replace its successor's landmarks, so a loss could go unlisted. A write that the store carried out late would do the same.
- **Cause.** Each lane had one file, and the cluster had one.
- **Fix.** From format 6 on, every page is a new file, and readers unite their landmarks. A leader deletes only pages that it knows, and none of a later leader. A reader that finds a listed page gone lists again. This replaces the read before each write. One file for each term would have been simpler, but would not withstand a late write.
- **Cost.** Each page costs a deletion in place of a read, and the leader lists the logbook every five seconds. Until a rolling upgrade has reached format 6, pages are still overwritten, now without that read.
- **Test.** `ChangeOfLeaderTest.aPageThatLandsLateReplacesNothing` and `aLeaderKeepsTheLaterLandmarksThatAnotherHasPutInItsPage`.
