# core-2: a job that only `down` had stopped waited for `accept-loss`

- **Found by** the outside tests of the core, of the clients' record (history-1) and of the operator's tools (operator-5).
- **How it showed.** `down`, `up`, `down` at once, and a stop beyond the sinks' retention. The job reported a loss, and after `accept-loss` sent all 9,000 outputs again.
- **Cause.** A stopping writer recorded only the tenures that had started. The next scan read from an old fence, which had expired, although the ledger knew every count.
- **Fix.** A scan reads only what the ledger cannot know.
  - A stopping writer also appends `Stopped`, which parks every bin that it heads when it is fenced. That covers bins that load or replay, and those released to it after it has gone.
  - It finishes its scans first, and waits for the fence of an owner that was killed. If 5 s are not enough, `down` names the worker.
  - No sink is read for a parked bin, so writers may be fenced days apart. A scan's cut holds the sinks' present ends.
- **Failed attempt.** Finishing only the scans that had begun missed a stop that came between the assignment and the fence.
- **Cost.** A record of format 4, and one request for the sinks' ends beside each scan. Until a job's format has risen, a stop during a replay is as before.
- **Tests.** `ExpiredSinksTest.aStopBeforeTheBinsSendAgainIsAsGoodAsAny`, `LaneLedgerTest.aBinThatIsReleasedToAStoppedWriterIsParkedToo`.
- **The exit code.** `down` named such a worker and exited with 0. It now fails, after it has stopped every node, and does so until that worker has been started again.
  `LocalClusterTest.downFailsIfAWorkerCouldNotRecordWhereItsOutputEnds` shows it.
