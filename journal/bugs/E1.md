# E1: A dead spare coordinator or broker shows nowhere

**Open.**

- **Found by** the outside test of operators' views.
- **How it shows.** `status` has no problem while the next failure would stop the job.
- **Cause.** Only the leader has a pulse, and nothing reports brokers that are out of sync.
- **What was tried.** No fix yet.
- **Test.** `ShortfallsTest.theLossOfTheSpareCoordinatorShows` is expected to fail.
