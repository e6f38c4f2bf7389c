# rollout-3: a move by a savepoint of 0.5.0 dropped the schedule of savepoints in silence

- **Found by** the outside test of the upgrade from 0.5.0.
- **How it showed.** After a restore on another Kafka, no scheduled savepoint was taken, and `up` had said nothing.
- **Cause.** That release does not write the schedule to a savepoint, and another Kafka has no ledger to read it from. So no program could carry it over.
- **Fix.** The restore says that it cannot know, and names the command.
- **Cost.** None.
- **Test.** `JobRestoreTest.aMoveByAnEarlierReleasesSavepointSaysThatItKnowsOfNoSchedule`.
