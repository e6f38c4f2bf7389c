# Why Kafka's idempotent producer doubled inputs

## The problem

With `request.timeout.ms=3000`, while brokers were paused in turn and one was killed, Kafka's Java producer logged 53 to 82
inputs twice. It used `acks=all` and idempotence, which was all that the manual asked for. It had raised its epoch after an
`OUT_OF_ORDER_SEQUENCE_NUMBER`. We suspected our brokers' short time-outs.

## The cause

It is in the client, here 4.4.0. The producer's log shows each step.

1. Broker A is paused. B takes over its partitions, and acknowledges more batches.
2. C is killed, and B is paused with a batch that it has appended but not acknowledged. A wakes. With no quorum of
   controllers, nobody tells it that it no longer leads.
3. The producer's request to B times out. If C is just then in its back-off, no known broker is available, and the producer
   starts again from its bootstrap addresses (`NetworkClient`). `metadata.recovery.strategy=rebootstrap` is the default.
4. That drops the topics' ids. `Metadata.updateLatestMetadata` takes an id that it does not know for a topic made again, and
   accepts A's old leader epochs, which it would otherwise ignore.
5. A lacks the batches that B acknowledged, and answers `OUT_OF_ORDER_SEQUENCE_NUMBER`.
6. `TransactionManager.canRetry` concludes that the batch is not in the log. It raises the epoch, numbers the waiting
   batches from 0, and sends them again. B wakes, still leads, and appends them behind their first copies.

## Measurements

`experiments/doubled-inputs/run` does that to three brokers, under three producers of each kind that send about 450 records
a second. Its script for the first column is `STOP0 12 KILL2 1 STOP1 CONT0 25 CONT1 START2 15`. Each column is one run, and a
cell lists the three producers' doubled records. None lost an acknowledged record.

| Producer | B paused for 25 s | For 70 s | For 25 s, with Kafka's default broker time-outs |
|---|---|---|---|
| Defaults | 0, 0, 0 | 0, 0, **12** | 0, 0, 0 |
| `request.timeout.ms=3000` | 6, 7, 7 | 10, 10, 10 | 5, 6, 7 |
| That, and one request in flight | 5, 2, 3 | 6, 9, 8 | 8, 3, 3 |
| That time-out, and `metadata.recovery.strategy=none` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| All three | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Tidewater's writer | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

- **The default producer does it too,** once the outage outlasts its 30 s time-out. A short time-out only gives more chances.
- **Our brokers' time-outs are not the cause,** so they stay. Nor is trimming, of which these runs had none. That our brokers
  are also the controllers keeps A ignorant for longer, but so would a network that cut it off from separate ones.
- **Tidewater's writer** never raises its epoch, never accepts a lower leader epoch, and stops if it is told that a batch is
  out of order. It had [another way](forgotten-fences.md) to double a batch, which is closed.

## What failed

Two runs of 20 and 25 faults, with one broker paused or killed at a time, doubled nothing, and no producer raised its epoch.
The first guess was the broker's memory of only five batches. But one request in flight did not help.

By the source, that limit is still a second way in, which we did not reproduce. Five requests are allowed for each
*connection*. After a change of leader, newer batches go to the new one while an older batch waits at the old one, and can
push it out of that memory. A broker with no state for a producer can likewise take a second batch before the first. Both end
in step 6, and neither can happen with one request in flight. So the manual asks for both settings, and our tools use them.

## Why Tidewater does not drop these repeats by itself

The copy has a new epoch and new sequence numbers. Only its contents show that it is one, and equal contents may be two
events. A job whose events have an id can say so with `dropRepeats`.
