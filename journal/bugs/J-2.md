# J-2: a hole in the middle of a sink is not reported

- **Found by** a review of the manual and the journal.
- **How it showed.** All replicas lose a stretch of a sink and keep its end. That output stays missing, with a clean `status`.
- **Cause.** The stretch holds no landmark, and no worker reads across it.
- **Fix.** None has been tried yet. A leader would have to read the sinks' batch headers again and again.
- **Test.** `OpenLossBugsTest.aHoleInTheMiddleOfASinkIsReported` is expected to fail.
