# Gaps in other people's topics

Bridges and tables read topics whose retention the job does not decide. Up to 0.5.0 they passed over whatever was gone, and at best `status` made a remark.
Outside tests showed stale rows and dropped events (J-4, J-8, topics-9). Now one reader, `OutsideReader`, serves both, and it stands still at a gap until its guide lets it pass.

## Telling that a tombstone is gone

| Option | Verdict |
|---|---|
| Every offset without a record is a gap. | No: markers and aborted records leave such offsets. |
| Every batch that compaction has thinned or removed is a gap. | No: each short stop of a job on a compacted topic would need an operator. |
| The same, but only if the unread records may be older than `delete.retention.ms`. | Chosen. Kafka keeps a tombstone at least that long. It needs the topic's settings, and a job that may not read them assumes the worst. |

A plain bridge goes by the same rule if its job reads deletions. Otherwise it does not mind compaction, since a stream of a compacted topic never had a promise of every value.

## Mending a shared table

A fresh load counts for all input that has waited, so a backlog would see rows from its future. That cannot be avoided once the topic has been replaced.
After compaction alone, `TableSweep` only drops the rows that the topic no longer has, and every surviving change keeps its time.
Loading only up to the old offsets was weighed too, but a key whose old record had been compacted would then have no row until its next change.

A keyed table cannot be swept, since its rows are spread over the state of its joins. It waits for consent.

## Where consent is kept

`accept-loss` takes the whole job back to a restore point, which a gap does not need, so consent has a command of its own.

A bridge's consent is part of its `Progress` in the lane's ledger, and names the offsets that were found missing. A consent for a span of time was weighed, but it would also have passed a second deletion.
A table's consent stays in the leader's memory, since the load that follows is its record. If the leader dies before that, its successor finds the same gap and asks again.
