# K2-27: A new leader places nothing while the store is away

**Open.**

- **Found by** a reading of the manual and the journal.
- **How it shows.** With the store down, losing the leader and a worker leaves even warm standbys unused.
- **Cause.** A leader reads the logbook before it records a fence, lest it go on across a loss that only the store knows of.
- **What was tried.** We let a leader go on with no entries once the store had not answered for 3 s. It promoted the standbys, but it also did so across an open loss, so that was undone.
  A copy that the standby has read earlier would not do. The lost worker may have been the only witness of a loss in a sink, and the lost leader may have told only the store. The survivors cannot tell that from a run without a loss.
  A fix would have to put every entry on the standbys before anything counts on it.
- **Test.** `ShortfallsTest.aNewLeaderPromotesStandbysWhileTheStoreIsAway` is expected to fail. `butNotAcrossALossThatItsPredecessorToldOnlyTheStoreOf` holds a fix to the other side.
