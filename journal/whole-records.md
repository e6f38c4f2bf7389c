# Whole records

A job saw only keys and values. It could not pass a trace header on, delete a row or keep a table in a compacted topic, and a bridge always read all of a keyed topic.

## Headers and timestamps

A record can be copied to another lane, wait in an agenda, and be saved in a savepoint before it runs. Its *envelope*, the timestamp and headers, has to follow it.

| Option | Outcome |
|---|---|
| Always carry envelopes | No upgrade could meet a record without one. But every job whose producers trace would pay for it in each copy and checkpoint. |
| Refuse an upgrade that first reads them | Exact, but a savepoint's waiting records have the same gap, so there would be no way to add them at all. |
| Carry them when a version reads them, and say when one is missing | Chosen. The job gets an exception and never an empty list, so it cannot take a missing header for an absent one. |

The sixth rules take the first option after all, since the third rejected good input ([J-6](bugs/J-6.md)).

A bridge follows an upgrade by the clock, and its lanes by logical time. So a ferry goes on copying envelopes until its lanes are well past the last version that reads them.

## A chosen key

Writing the record to the bin's own partition would spread a key over partitions, which breaks compaction and order. Writing it to the key's partition would have every fence and
every takeover's scan cover all partitions, and two bins' values for one key would land in an order that no replay repeats. So a chosen key is a `keyBy` of the encoded record.
It costs an exchange, and needed no change in the engine.

## Compaction and takeovers

A takeover counts a bin's output by its last record in the sink. A key belongs to one bin, so no later value can replace that record. Only a tombstone can vanish from the end.
The first idea was therefore to ignore compaction. That would repeat output in silence after a long outage, and would hide a lost segment.
Reporting each gap as a hole was no better, since every hole takes an acceptance of its own. A scan that meets a thinned or missing batch now reports expired output, which one acceptance covers.

Landmarks in a compacted sink are judged as in a bridged topic, by offset and epoch where their batch is gone. The last landmarks of a job that was stopped cleanly can be compacted away, and that must not halt it.
At first that held at any age, which [hid real losses](replaced-tests.md#whole-records-and-tiered-storage).

## Compaction and going back

A plain sink gets only the records that it lacks, and consumers sort out what stands by the ordinals. Compaction goes by offsets alone, so that rule fails twice.
A lost old value is sent again behind a newer one, and outlives it. And an abandoned value stays for good if the replay never writes to its key.

Sending all doubted output again cures only the first. So before a bin sends after a rollback, its owner also gives each key whose last record is beyond the bin's count the value that it had at that count.
The leader could not do this, since nothing fences its appends to a sink. A takeover's scan could not either, since it may end without an exact count. It is done just before the tenure starts, where giving up is harmless.

The price is repeats after an accepted loss, and one reading of the partition by each owner for every 16 MiB of such keys and values. That was not timed on a large sink. Reading backwards would usually be quicker, but a new key still needs all of it.

## Topics without keys

Running the job's key function in the ferry would save an exchange, but the ferry has no guard against code that hangs or throws. Spreading records by offset would lose a partition's order.
The ferry gives each record its partition's number as its key, and the job goes on with `keyBy`.

## What was run

`experiments/whole-records/run` has two scenes on real brokers, with segments of 200 ms and a model of its own. Each passed once.

| Scene | Result |
|---|---|
| `kills`: workers, the leader and a broker are killed, and the job is restored with other bins | A live consumer got each of the compacted sinks' 214,184 records once. Kafka left 42,849 of them, and the tables were right. |
| `outage`: the source goes back, and Kafka compacts everything after a clean stop and after a kill | The tables were right, also for keys that only lost input had touched. `verify` passed before and after compaction. The kill needed `accept-loss`, and the stop did not. |

`kills` first had a lag of 20 s, and failed: restarting the whole job took 26 s, so the takeover found its records compacted and waited for `accept-loss`. That is the rule above, and the scene now has a lag of one minute.
`outage` first ended with `verify`, which declines to judge any job whose output has expired.

## The cost to other jobs

A job that uses none of this passes a few more branches for each event, and one more search of a copy's headers.
`experiments/event-cost` ran the fleet job with 20,000 vehicles and `partitioning=any`, before and after `1fc32cdd`, on a busy machine. It has no bridge. The second run's difference was not traced.

| Run | Before: ns, and bytes allocated | After |
|--:|--:|--:|
| 1 | 2103, 1119 | 2195, 1042 |
| 2 | 3468, 840 | 4586, 3214 |
| 3 | 2146, 910 | 2123, 856 |
| 4 | 2029, 1086 | 2037, 1042 |
| 5 | 1997, 1086 | 2094, 1042 |

## The limits of compacted sinks in 0.5.0

- If the whole job is killed while it is sending, and stays down for longer than that lag, it may wait for `accept-loss` and then repeat its last seconds.
  A job that was stopped with `down` just goes on.
- When you accept a loss in Kafka, each key whose last record is in doubt first gets its former value again, or a tombstone. Those records have the header `tidewater.restored` in place of `tw`.
  All later output is then sent again, so consumers see repeats, and every key ends with its right value. The bins wait meanwhile, since their workers have to read the sink's whole partition.
  Accept the loss within the lag, or raise the lag. Otherwise a key gets a tombstone in place of a former value that Kafka has removed.
- A restore can take over a compacted sink only if its stage's lanes are a multiple of the sink's partitions, which stay as they are.

`verify` lets a record be missing from a compacted sink only if its offset is vacant, and if it is a tombstone or its key has a later record. A gap behind the oldest restore point that follows a record younger than the lag is never excused, until a loss has been accepted.
