# brokers-2: disks that were mounted again passed as current

- **Found by** the outside test of the brokers. brokers-3, K2-3 and K2-4 have the same cause.
- **How it showed.** Two brokers went on without the third, from disks that were old (3,000 records lost) or lacked a folder (67 to 412). Two unmounted disks were taken for lost ones.
- **Cause.** The brokers guessed that a disk was current, from an inode and from the times at which they had stopped. And an empty folder counted as an answer.
- **Fix.** `Witnesses` has the rule. Every replica must answer. One disk that is known to be bad heals, but two wait, since they may be unmounted. A disk is known to be bad if any of its folders is
  empty, if it has lost a log, or if it is a controller's and ends before that broker's latest registration. It stays so, through formatting and restarts, until its broker is in sync.
  `go-on-without` ends a wait. It is kept in memory alone, so that it is not there at the next failed mount.
  A broker that joins also forgets a clean shutdown, and takes a partition that it seems to lead itself for one with no leader.
- **Not done.** Letting two brokers vouch for each other in any form: [an old disk can look exactly like a current one](../broker-disks.md). For that reason two bad disks beside a stale one
  still lose records, if one is old and no disk has seen a later start of its broker.
- **Cost.** With one broker away, a restart of another stops Kafka until the first is back or the command is given. So does a restart of all, with any number of brokers.
  Each broker that joins checks its logs' last segments. `tidewater-caught-up` and `REPORT` have new contents.
- **Tests.** `ColdStartTest`, `CatchUpTest` and `LostDiskTest`. The scripts for brokers-2 and K2-4 now expect the wait for two empty disks, and lose nothing.

## Still open

Records are lost if two brokers get old disks, or an old and an empty one, while the third lags. Nothing makes them wait. No further fix was tried.

`CatchUpTest.anOldDiskAndAnEmptyOneLoseNothingBesideALaggingThird` is expected to fail.
The brokers' reports there are those of one empty disk that heals, so a fix needs evidence that they do not carry yet.
