# brink-2: a sound compacted sink can halt the job for a false loss

**Open.** This case came with the fix of [J-2](J-2.md).

- **Found by** the outside test of the last fixes before 0.6.0.
- **How it shows.** One of three brokers is away. While the job is down, the sink's lag is set to 0, Kafka compacts, and the lag is put back. The broker returns and leads. After `up`, the job reports that the sink has lost records, and its bins stop.
- **Cause.** That replica keeps its own uncompacted records in front of a copy of what the others have compacted. `CompactedHoles` thus finds two young records with one key before a hole, and no leader has seen the lower lag.
- **Why it stays.** This replica's log is the one that a real loss leaves, so telling them apart needs a new mechanism, such as looking for the pair on every replica. None was tried so shortly before the release. Undoing the fix of J-2 would leave real holes unreported, which is worse than a halt.
- **An older case.** With no broker away, the same forced compaction gave a false loss before the fix of J-2 too. Nothing was reported when the job ran and saw the lower lag.
- **Way out.** On a real cluster, `accept-loss` got the job going, and every key had its right last value, also after more input. Consumers see repeats.
- **Test.** `CompactedHoleTest.norIsWhatWasCompactedUnderALagThatHasBeenPutBack` is expected to fail.
