# J-10: a very large lane's counts were 0 after an election

- **Found by** a review of the manual and the journal.
- **How it showed.** After an accepted loss and a change of leader, `accept-loss --counts` gave 0 for bins that had standing output.
- **Cause.** Such a lane's counts are in no summary, so its owners tell each leader again. The leader answered meanwhile.
- **Fix.** It asks the caller to try again until every bin has told it.
- **Cost.** That takes about a second for each 1,024 bins of a writer, and there are no counts while one of those bins has no running owner.
- **Test.** `LargeLaneCountsTest.anElectionDoesNotLowerALargeLanesCounts`

That sinks keep abandoned answers is a limit, since a record that was read cannot be unread.
