# segments-1: a bad index entry and a cut tail gave two batches one offset

- **Found by** the outside test of the fixes for logs-2 and disks-2.
- **How it showed.** One bit of a leader's `.timeindex` went bad, and the broker was deposed and cut its tail. When it led again, an acknowledged input never reached the sink. At the next start all three copies were set aside.
- **Cause.** After a cut, Kafka takes an index's last entry from the file, and refuses a new entry that contradicts it. It has written the batch by then, but does not move the log's end, so the next batch got the same offset.
- **Fix.** `IndexAppends` lets no index refuse an entry. One that contradicts the entry is emptied. A full one goes without it: Kafka looks for room only once for all the batches that a follower has fetched.
  `IndexLookups` also checks the entry from which Kafka finds a segment's end.
- **Cost.** A lookup in the part of a segment whose entries are gone reads from the segment's start, for as long as the segment lasts. That was not timed.
- **Tests.** `IndexAppendsTest`.
