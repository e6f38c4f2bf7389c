# core-3: a drifted standby took over unchecked

- **Found by** the outside test of the core.
- **How it showed.** A job gave each key a random token. Its worker was killed just after a checkpoint, and 45 of 100 keys went on with another token. Nothing stopped.
- **Cause.** A scan dropped the digests of a mark that a checkpoint had reached, so the standby's copy was compared with nothing.
- **Fix.** Digests are always kept. They cannot show drift between a mark and a later checkpoint, so with no mark since the checkpoint the successor loads that checkpoint
  (`Tenures.dropUncheckable`). To keep that rare, a mark follows each capture of bins that have a follower.
- **Cost.** One more mark for each such checkpoint. A kill before it is recorded costs the warm standby. In a lane too large for marks, every takeover loads the checkpoint.
- **Tests.** `DriftedStandbyTest`, `SinkScanTest.aFollowerThatNothingCanBeComparedWithWaitsForTheCheckpoint`. Two older tests let an unmarked follower take over, and now give it a mark.
