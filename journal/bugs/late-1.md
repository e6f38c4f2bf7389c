# late-1: one bad bit in a leader epoch erases records on all three brokers

**Open.** The fix of [disks-1](disks-1.md) does not reach it.

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** Broker 0 was killed, input went on, and then brokers 1 and 2 were killed. One bit was changed in the leader epoch of broker 0's last batch, and all were started.
  In two runs of two, 1,457 of 9,405 and 1,485 of 9,479 acknowledged records were gone from every disk. Without the changed bit, none was.
- **Cause.** A batch's CRC covers neither its epoch nor its base offset, and `Batches` and `LogFiles.endFrom` check only the CRC.
  `LogEnd.isAheadOf` prefers the higher epoch, so `LogCopy` cuts the two good copies.
- **Fix.** None has been tried, and no test of the project shows it yet. A batch could count as damaged if its epoch is above the partition's in the metadata, or is not in `leader-epoch-checkpoint`.
- **Nearby.** The same bit on a copy that was in sync lost nothing in one run, but replicas were still out of sync after 70 s. The metadata log was not tried.
