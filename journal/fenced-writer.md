# Exactly-once output from a fenced writer, on our own Kafka client

## The problem

Each output must appear once, also when a paused owner wakes after its bins were taken over, and p99 must stay under
50 ms. Kafka's own answer is transactions. Before building anything we measured them against plain idempotent writes.

Unless stated, figures are from Kafka 4.4.0 with three brokers, three replicas and `acks=all`, with brokers and clients
sharing 12 cores of a busy machine. Trust the ratios more than the times.

## Options for exactly-once

Four relays copied 200,000 events/s from 32 partitions to 8, one run each:

| Relay | p50 | p99 | Other relays' p99 while one is paused for 5 s |
|---|---|---|---|
| Idempotent writes | 24 ms | 45 ms (three more runs: 38, 61, 95) | 40 ms |
| Transactions, committed at once | 106 ms | 175 ms | |
| Transactions, every 10 ms | 83 ms | 173 ms | |
| Transactions, with one left open | | | 4,756 ms |

Transactions missed 50 ms in every setup, and one open transaction stalls every reader of its partition. So outputs are
deterministic, a writer sends idempotent batches under a producer id of its own, and a takeover *fences* that id: it puts
a higher epoch for it into the partition, after which the leader refuses the old writer.

| Way to fence | Consumers see | p50 / p99 | Needs |
|---|---|---|---|
| A record at the next epoch | that record | 5 / 8 ms | nothing more |
| An abort marker, asked of the leader (`Fencing.MARKER`) | nothing | 5 / 9 ms | Alter on the cluster |
| An empty transaction, aborted (`Fencing.TRANSACTION`) | nothing | 15 / 28 ms | Write on a transactional id |

The first would put a foreign record in users' sinks. We use the second, and the third where its permission is withheld.
A variant of the third that skips `InitProducerId` was faster (12 / 15 ms), but needs the writer's current epoch, which a
second fencer does not have. In 600 takeovers that raced a live writer, no batch landed after its fence. Neither way is a
documented use of these requests, so `FenceSelfTest` tries it on each cluster.

Wrong guess: that `InitProducerId` or `Admin.fenceProducers` would do. They write nothing to the partition, and the old
writer carries on. We now rely on that: it is how a writer renews its transactional id.

## The nine holes

Each was reproduced first. The tests carry these numbers.

| | Hole | How it is closed |
|---|---|---|
| 1 | `EndTxn` answers before the marker is written. Old data landed after the answer in 133 of 200 rounds. | A fence completes only when a fetch shows its marker. |
| 2 | A marker that only the leader has is lost with it. | Fetches show only replicated batches. The marker is asked for until it is read. |
| 3 | With no state for a producer, a broker takes any sequence as the first: batch 0 failed and 1 to 4 landed. | One batch in flight per partition, always. |
| 4 | Brokers forget a fence, by default after a day. | A writer sends only under [a short lease](forgotten-fences.md), and the leader renews fences that would expire too soon. |
| 5 | Old timestamps expire a producer's state, and a retry is appended twice. | Batches carry the wall clock, and topics must use `LogAppendTime`. |
| 6 | Once its transactional id expires, a writer cannot be fenced by a transaction, yet the requests succeed. | Writers renew the id hourly. The fencer checks the producer id, tries a direct marker, and otherwise fails and says why. |
| 7 | Rival fencers all succeed. | The ledger decides ownership. A fence only stops the old writer. |
| 8 | Epochs end at 32767. | Each writer has a fresh producer id and stays at epoch 0. |
| 9 | The stock producer raises its own epoch after a refusal, and so walks through the fence. | The writer is ours, and stops for good. |

What remains of hole 6: after an outage longer than `transactional.id.expiration.ms` (7 days by default), a job that
fences by transaction needs the cluster permission once, to recover.

## Why our own client

Hole 9 forces our own writer, and `KafkaConsumer` hides the markers that hole 1 must read. Cost points the same way.
Process CPU per record, in batches of 200:

| Client | Read and write | Read and skip |
|---|---|---|
| `KafkaConsumer` and `KafkaProducer` | 2,610 ns | 450 ns |
| Our requests, Kafka's record classes | 544 ns | 131 ns |
| Our requests, records parsed and written in place | 385 ns | 62 ns |

The engine's aim of 750,000 events per CPU-second leaves 1,333 ns for everything. We keep Kafka's selector and protocol
classes, which bring TLS and SASL. Its `NetworkClient` has one connection per broker, where an append would wait behind a
long poll, so we keep pools of connections by purpose.

- **One request in flight per connection, with batches up to 900 KB.** p99 was 45 ms with one and 106 ms with five. A
  64 KB limit could not keep up across machines.
- **Socket buffers at the system's choice.** With the brokers' defaults, p99 was 205 ms.
- **Short time-outs.** A stock producer stayed on a frozen leader for 30 s. Ours asks other brokers who leads after 300 ms.
  Kafka's default session stalls writes for 9 to 11 s, and a 2 s session for 1.9 to 3.6 s, so `LocalBroker` uses 2 s.
- **Syncing is the default.** A power cut to all three brokers lost all 1,920 acknowledged records without it, and none of
  1,790 with it. On a quiet 32-core machine with 6 partitions it raised p99 from 5 to 49 ms, and with 32 from 14 to 241 ms.
- Reasoning, not measured: a 1 ms linger, 1 ms between rounds of fetches, and two produce connections per broker, so that
  a ledger record seldom waits for a sink's batch. All three are settings in `KafkaConfig`.

## The finished client

`LogMeasurements`, with three brokers sized for two cores, on a 32-core machine that was busy with other work. CPU is that
of the log's thread, so it leaves out the collector.

| | Load average near 18 | Load average up to 95 |
|---|---|---|
| Read and write, per record, three passes | 231 to 299 ns | 212 to 238 ns |
| `poll(0)` with 32 idle readers | 1.0 µs | 0.9 µs |
| Waiting with 32 idle readers | 0.16% of a core | 0.24% |
| 400 writers fenced on 32 partitions by marker, replicated / synced | 1.3 / 3.3 s | 1.3 / 6.8 s |
| The same by transaction | 1.9 / 9.5 s | not finished when the run was stopped |
| Appends stalled by a frozen broker, one trial | 2.3 s | not reached |

In the second run a leader epoch changed although no broker had been harmed. The likely cause is a broker that missed its
2 s session for want of CPU.

## What went wrong on the way

- Topics first got as many replicas as there were live brokers. The first run above created one while a broker was
  rejoining, got two replicas, and stalled for good at the next failure. Now three are asked for, and fewer only if the
  controller refuses.
- Fuzzing the parser showed that Snappy reports bad input with an `Error`, which would have ended the worker.
- The Fetch answer for an offset out of range does not say in which direction, and a replaced leader can give it falsely.
  `RangeCheck` asks for the bounds, and calls a log short only when most brokers still name that leader. It does not fetch
  meanwhile, since a log that lost its end can grow past the offset again. A reader that is *opened* after such regrowth
  cannot tell, because checkpoints hold no leader epoch.
