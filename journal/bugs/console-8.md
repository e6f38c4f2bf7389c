# console-8: an election ended a worker's handover

- **Found by** the outside test of the guards and the console.
- **How it showed.** A stopping worker exited less than a second before the spare coordinator led, and left its bins to a takeover.
- **Cause.** `Departure` gave up as soon as the leader's link closed.
- **Fix.** It waits up to 10 s from when it last heard a leader, for as long as it reaches any coordinator.
- **Cost.** A worker stops up to 10 s later if its coordinators run and none can lead.
- **Test.** `LinkTest.aWriterAwaitsAnElectionForAsLongAsACoordinatorIsLeft`
