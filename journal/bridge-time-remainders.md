# What declared time left open

[Declared time](declared-bridge-time.md) left four ways for a bridge to give another answer than its user expects. Two are ended, one is ended wherever the fault can be seen, and one is an assumption.

## An older job on a mirror

A job from before 0.5.0 goes on as if it had declared 250 ms. On a topic that is an hour behind, its time therefore leapt as soon as a new node ran the bridge, and every later record counted on arrival.
Only a stop and an upgrade before the workers' start avoided that.

| Option | Outcome |
|---|---|
| Stop the bridge until the job declares. | Not built. An unchanged jar has to go on, and the ledger does not tell a mirror from a backlog. |
| Take the last lag as the lateness. | Not built. A job that only had a backlog would stay that far behind, and a mirror's lag varies. |
| Hold time below the timestamps of the last 5 s, until the topic is prompt or silent (`Arrears`). | **Chosen.** Holding time back is always allowed, since it makes no record late. |

The hold ends where 0.4.0 would have leapt too, so the new release adds no leap. It does not begin again, as 0.4.0's rest did, unless a new ferry finds the bridge behind. It costs such a job 5 s of latency.
`status` reports it until the job declares a lateness, which is the only way to be safe from a pause of the mirror.

## A stray timestamp in a rolling upgrade

Older nodes apply each copy as it comes, and copies must keep the order of their offsets. So one record that was a day ahead in a backlog made a day of records late.

| Option | Outcome |
|---|---|
| Bring back the vote. | Not built. It is the guess that was removed. |
| Give each record the least timestamp that follows it. | Not built. One record from a slow clock would then redate all before it. |
| Stop the bridge for the whole upgrade. | Not built. Every bridged job would have an outage. |
| Scan the backlog, and wait for format 5 at the first record that is overtaken by over a second. | **Chosen.** Orderly topics go on, and the others get the sorted answer later. |

The price is that a topic with skewed producers can wait from the first takeover to the end of the rolling upgrade. Disorder of about a second still counts on arrival until then, as it did in 0.4.0.

## A broker's wrong clock

With `LogAppendTime`, offsets give the true order. But copies were sorted by timestamp, so even a new leader that was 100 ms behind reordered a key's records, and one that was a minute ahead held them for a minute.

`AppendOrder` now gives a record the time of the one before it when its timestamp is in the future, is a small step back, or is a step back and late. The ledger has each partition's last time, so a successor keeps the order.
Using the present for a future timestamp was the first idea. In a backlog, that would have dragged all later records to the present.

A longer step back in history stays an assumption. The timestamps 10:00, 18:00 and 10:01 come from a broker that was eight hours ahead for the second record, and also from one that was eight hours behind for the third.
Keeping the order would, in the first case, move eight hours of right records into one millisecond. Keeping the timestamps misplaces only what the wrong clock stamped (`FerryTest.inHistoryItChangesOnlyTheTimesOfTheRecordsThatItStamped`).

`verify` does not know when the bridge read a record, so for such a topic it checks only that a changed time lies on the right side of the timestamp, and is no later than the partition's highest so far.

## A lost copy

A record that counts on arrival has its time in its copy alone. To keep that time elsewhere, each such record would need a write to the store before its output, and then the store would be the assumption.
Skipping the second answer because only its time differs would be wrong, since windows and later stages go by that time. So this is a loss of input like any other: `accept-loss` lists the first answer,
and the second has the same ordinal under a higher generation (`AcceptedLossTest.theFirstAnswerToALateEventWhoseCopyIsLostIsListedAndSuperseded`).

## Runs and cost

A job of 0.4.0 on a mirror kept all 3,001 timestamps through a rolling upgrade with a stray one (`mirror-upgraded-unasked.sh`). A real broker's clock was stepped by +60 s, -3 s, +8 days and -8 days, with two drains, and none of 4,000 records came out of order.

`experiments/backfill/cost` gave these figures for each record, in three rounds on a busy machine. Its topic has producers' timestamps, so `AppendOrder` was not timed.

| | CPU, µs | Allocated, bytes |
|---|---|---|
| The commit before | 7.1, 7.2, 6.8 | 2,450, 2,340, 2,340 |
| This change | 7.5, 6.8, 7.3 | 2,340, 2,230, 2,210 |

That is within the noise. An earlier comparison showed 4 to 9% more CPU, but its builds differed by other commits too, and the old one always ran first.

## The thresholds in 0.5.0

Time waits while the bridge cannot prove that it has read everything: while a partition cannot be read, has an open transaction, or has a replica that is in sync, or any two replicas, that do not answer.
If that lasts over a second, time waits 5 s more, so that producers can catch up. Workers must therefore reach every replica, and `status` names one that has been silent for 5 s.
A worker that has waited 20 s for such a replica is evicted if other workers reach Kafka.

With a lateness of over about 12 s, `move --at` does not wait for its logical time, and hands the bins over where they stand.

A job from before 0.5.0 may be running behind the clock because its topic does. While it declares nothing, its time stays 5 s behind the timestamps that it reads, and `status` asks you to declare a lateness.
That ends when a record comes within a second of its timestamp, or when none comes for 5 s. Time then goes to the present, and older records count on arrival.

A bridge has one lane for every eight of the job's `lanes`, but at most eight, and no more than the topic had partitions. Each
fetches the whole topic on one thread, and copies its share of the keys.

Records of one millisecond go by partition and then by offset. Across topics, the one that was declared first goes first.
