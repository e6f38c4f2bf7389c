# A bridge's time, and what it counts by

**Problem.** At `37ff8eb` a bridge was a lane for each partition, whose one bin forwarded every record. That had two faults.

- A record took the time of its copy. Two days of history went through in seconds, so no session closed, and a table raced its stream.
- A successor found its place by *counting* forwards. That needs a replay to see the same records, and somebody else's topic does
  not promise it. After compaction the count skipped records that had never been sent, and the job was called not deterministic.
  Retention and added partitions stopped it too.

Both come from treating a foreign topic as a lane. The way out was to see that **the bridge need not be deterministic at all.** Results
follow from the copies' lanes. Whatever the bridge decides by the clock, or by what it happens to have fetched, is a fact once it is in the lane.

## Where to merge

Only the last was built; the verdicts on the others are reasoning.

| Option | Verdict |
|---|---|
| Keep a lane for each partition, and let the home bin hold copies until every partition's watermark has passed | It scales with the partitions. But a backfill would pass through the agenda, and so through the disk, by as much as partitions differ in pace. The reference would need the same buffer, and an added partition a new lane and ledger. |
| Stamp the copies with Kafka's `CreateTime` | Any producer could then move the lane's time, and trimming goes by that stamp. |
| A frontier record before each copy | No new header, but up to twice the records, and a record without a key ends a `Detour`. |
| **Merge at the reader, and sign the time into the origin** | A partition that is ahead is not read, so nothing is buffered. An added partition is one more reader. The reference is unchanged but for where a stamp comes from. |

The price is that each of a bridge's lanes fetches the whole topic, so there are at most eight, and that a copy's signature is checked twice.
We did not measure the most that one lane can copy. The two sides of a join needed nothing new: an exchange already waits for the slower one.

Progress is a ledger record of offsets. It is true whoever writes it, so two of them add up by their maxima, and no fence is needed.

## Idle partitions

A reader's "I am at the end" is not enough. After a pause of 30 s it still says so, time would leap to the present, and the whole backlog
would be late. So the bridge asks for each partition's end every 100 ms, and a partition counts as drained only as of a question whose
answer it has reached.

A record then waits until the idle partitions are drained 250 ms past its stamp. Not waiting is faster, but a row that its producer
lingered over would get a later time than the event which follows it. We chose the right answer over the latency, which is in the table below.
The 250 ms are a judgement, not a measurement.

## What we got wrong

- **Late records waited too.** A partition with a steady stream of them always had the earliest head, and starved the others. A unit
  test with every record dated 2099 found it. They now go at once.
- **The worker's clock was trusted.** One that is an hour ahead would have frozen a lane for an hour. The broker's stamp now bounds a signed time.
- **The reference dropped only exact repeats.** A paused writer's copy can land after later ones, if its successor found the original
  compacted away. The bin drops it, and the reference did not. One simulator seed of 2,500 showed that. The reference now goes by each bin's last offset.
- **The first large backfill ran two workers out of heap** after a kill. We suspected the join's agenda. A histogram showed 7,000 answers to cold
  reads, each a view into a block with 8 KiB pages of that agenda, and 80 MB of arrays. A value is now copied out of its block.
- The next run had 92,880 wrong lookups, which were the experiment's own. Kafka 4 refuses a record dated 2099 by default, with its whole batch, so
  the rows had never reached the topic. `verify`'s count of inputs gave it away.

## Runs

`experiments/backfill/run` has three workers of 300m, and kills one and drains another during the backfill. These are single runs on a machine
with a load average of about three times its processors, so the latencies are rough.

| | `37ff8eb`, 2,000 vehicles | Source time, 25,000 vehicles |
|---|--:|--:|
| History: pings that found the wrong row | 358,311 of 400,000 | 0 of 5,000,000 |
| History: trips of 20 pings | 0 of 20,000 | 250,000 of 250,000 |
| Live, a row 2 ms before its ping: wrong | 22 of 1,000 | 0 of 1,000 |
| Live: median from ping to output | 56 ms | 122 ms |
| The same after partitions were added, during a drain | 257 wrong, 67 ms | 0 wrong, 168 ms |

In the last row the old job ran on the new release, with its old time. `verify` passed on both.

## Jobs of the first format

They keep their lanes, so their bins still read the first partitions. A new tenure sends all forwards again from the checkpoint, and ignores the count. Turning the
count into an offset would repeat less, but an old node in a rolling upgrade would read it as a count and skip records.

Their bridge's lane also rejects records itself, and at first those were still counted. If a rejected record was removed between two
readings, a later reject took its number and was never sent. The simulator had been told not to remove records in such runs. New jobs
reject in the home lane, and are immune. We built only the last of these options.

| Option | Verdict |
|---|---|
| Reject in the home lane once the format is raised | A replay across the switch would reject a record in both lanes. So the switch needs an offset in the ledger, which followers and `verify` must obey too. |
| Put the offset in the digest field | It has 32 bits. Worse, a cut by `37ff8eb` has a real digest there, which would be read as an offset. |
| **A header with the offset, and the same in the cut** | Old nodes ignore both, so it needs no gate. Where it is missing, the count still serves. |

The offset says which rejects are new, but not their number, since a scan finds nothing in a sink that has been quiet. So the owner
writes the count of what it really sent into each checkpoint, and a successor that knows no offset loads that checkpoint again instead
of trusting its follower's copy. That costs a takeover of such a bridge a load or two, which we did not time. A move loads nothing
once its owner has taken a checkpoint.

The first attempt repeated rejects in 5 of 300 seeds. The scan kept one header's slice while it looked up another, and the log reuses it.

On a real cluster, `37ff8eb` created a job and rejected five records. The topic was emptied during the upgrade, and again after
a kill, with five more records at each step and a checkpoint interval of ten minutes. All 20 were rejected once and in order. `verify`
failed that job, as it could not match a reject whose original was gone. It now lets each such reject stand for one offset that the topic no longer holds.

That count made the bridge depend on the store. With a damaged checkpoint it [waited for a repair](store-repair.md#what-the-simulator-found)
if the records before it had been removed. Four seeds between 103479 and 110486 then stopped for good, since the only other copy was on
a disk that was lost. Skipping the records would misnumber later rejects, and the last one in the sink may have expired. But the
count is all the state that the bin has, so the checkpoint's record in the ledger now holds it too, and the bin is made from that
when the files fail. The four seeds pass. A checkpoint by `37ff8eb` has no such count, and can still leave a bridge waiting.

One gap is left. What `37ff8eb` sent after its last checkpoint has no offset, and can only be counted. A record that is later than the
cut's time is certainly new, which confines the gap to the time that the old worker had reached.
