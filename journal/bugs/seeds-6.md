# seeds-6: A writer failed if a ledger went back while its lane took a last checkpoint

- **Found by** the simulator: seed 7015213, at 20195909.
- **How it showed.** A `RewoundException` ended the run. Its stack was that of the simulated broker, which had made it. It was thrown in `Worker.doWork`.
- **Cause.** The leader asks for a last checkpoint only in a lane that has lost nothing but input. The writer kept to that word after it had itself seen the lane's ledger go back, and read on in it.
- **Fix.** The writer applies the leader's rule to the losses that it has seen, which covers its sinks and exchanges too.
- **Cost.** None.
- **Test.** `RestoreTest.aLedgerMayGoBackWhileItsLaneTakesALastCheckpoint`
