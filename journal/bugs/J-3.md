# J-3: a deposed leader could overwrite newer landmarks

- **Found by** a review of the journal.
- **How it showed.** We never provoked it on a real cluster. A leader that was paused between reading a page of the logbook and writing it would replace its successor's landmarks, so a loss could go unlisted. A write that the store carried out late would do the same.
- **Cause.** Each lane had one file, and the cluster had one.
- **Fix.** From format 6 on, every page is a new file, and readers unite their landmarks. A leader deletes only pages that it knows, and none of a later leader. A reader that finds a listed page gone lists again. This replaces the read before each write. One file for each term would have been simpler, but would not withstand a late write.
- **Cost.** Each page costs a deletion in place of a read, and the leader lists the logbook every five seconds.
- **Before format 6.** A job has an earlier format only while a node of an earlier release may run. Such a node knows one file for each lane, and overwrites it, so no change of ours can close the window for that time.
  The first fix had dropped the read there too, which was worse than 0.5.0. A leader again reads such a page before it writes, and reads once more if it was paused meanwhile.
  It also writes each such page in every round, even if nothing has changed. A late page used to last until the lane's next change, and now lasts about two seconds. That costs an idle lane one read and one write in each round, until the last node is upgraded.
- **Still open,** if the leader ends within that round too. Where the deposed leader and the next one both run 0.5.0, no code of ours takes part. A second file for each page would help a next leader of this release, but was not built, since it would serve only during one upgrade.
- **Test.** `ChangeOfLeaderTest.aPageThatLandsLateReplacesNothing` and `aLeaderKeepsTheLaterLandmarksThatAnotherHasPutInItsPage`, and `soDoesItWhileEachLaneHasOneFile` and `whileEachLaneHasOneFileAPageThatLandsLateLastsForOneRound`. `norDoesItLastThatLong` is expected to fail.

## Ended in 0.7.0

What was left needed a node of a release before 0.6.0, which [can no longer run beside a later one](../old-nodes.md).
