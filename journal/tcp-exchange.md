# Exchanges: Kafka lanes against direct TCP

## The problem

An alert waits for four replicated appends: its event, its exchange record, the frontier that releases it, and the alert
itself. A score waits for two. If writers sent records and frontiers straight to the receivers, an alert would wait for
two as well. That rival is `experiments/tcp-exchange`, a patch on commit 12e9f32:

```
experiments/variant tcp-exchange F1 --scale 0.25 --seconds 10
experiments/variant tcp-exchange --plain F1 --scale 0.25 --seconds 10
```

## What exactly-once needs without a log

An exchange lane is also the receiver's replay log. Taking it away takes four changes, and the prototype has them all.

1. **The sender keeps what it has sent**, until every checkpoint that the receiving lane's ledger keeps (current,
   previous or pinned) is past it. So each sender reads each receiving lane's ledger.
2. **The sender's checkpoint waits for the receiver's.** One worker is usually both. If it dies, its successor can
   rebuild only the records after its checkpoint, so the earlier ones must be in a receiver's checkpoint already. The
   previous checkpoint has to stay usable too, so a sender publishes up to two intervals late. A takeover then replays
   more, and one stuck receiver stops the checkpoints of every sender.
3. **A successor resends from its checkpoint, not from the cut**, since its predecessor's memory may be gone.
4. **Offsets follow from content.** A receiver merges all senders' streams, drops repeats, and numbers a record by its
   time and its rank within that time. Then an owner, a follower and a checkpoint agree on positions, and a receiving
   bin moves as any other does: the follower subscribes from its checkpoint's time.

A frontier follows its records in the same connection, so it waits for no acknowledgement and no coordinator.

## Measurements

Four workers, three brokers, `--seconds 10`, every output verified, and every run is listed. The 32-core machine was
badly overloaded by other work, so the milliseconds say little. The best guide is alerts against scores within one
run's steady phase. Each such phase had only 56 to 958 alerts.

| Exchange | Case, scale | Load average, start and end | p50 ms, scores / alerts | Ratio | p99 ms, scores / alerts | Engine cores | Victim's longest wait |
|---|---|---|---|---|---|---|---|
| Kafka | F1, 0.5 | 232, 104 | 16.3 / 32.4 | 2.0 | 73 / 99 | 2.0 | 2.0 s |
| Kafka | F1, 0.25 | 62, 150 | 157 / 270 | 1.7 | 406 / 668 | 1.0 | 7.2 s |
| TCP | F1, 0.25 | 332, 153 | 16.4 / 21.5 | 1.3 | 58 / 67 | 2.5 | 2.8 s |
| TCP | F1, 0.5 | 68, 141 | 71 / 95 | 1.3 | 6,586 / 6,947 | 0.7 | 45 s |
| TCP | L1, 0.5 | 94, 85 | 62 / 88 | 1.4 | 159 / 195 | 2.7 | |

- **Latency:** TCP wins. A median alert takes 1.3 to 1.4 times as long as a score, against 1.7 to 2.0. Some of that is
  its frontier interval of 1 ms (`-Dexchange.interval`), where the leader's is 5 ms.
- **Cost:** not settled. In the two runs with like latencies, TCP used 2.5 cores for half the events of Kafka's 2.0.
  But the figure mostly follows how much processor time a run could get, and leaves out the brokers.
- **Recovery:** correct, in three kills of a worker that both sent and received, and in a drain (one kill and the drain
  were trials at `--scale 0.05`). Its time is not settled. In the 45 s run, scores had stalled for 6 s before the kill and
  the other workers' keys waited 22 s, so the machine probably stalled. That was not established.

## Connections and messages at full size

This is arithmetic, for one writer on each worker, 2M events/s and 32 lanes in each of the two exchanges. The leader
asks for a frontier report every 13 ms at 400 writers and every 33 ms at 1,000. The TCP rows use the same intervals,
with one write carrying both exchanges' frontiers. At the prototype's 1 ms they would be up to 13 and 33 times as high.

| | 400 workers | 1,000 workers |
|---|---|---|
| Kafka lanes: connections beyond those to brokers and coordinators | 0 | 0 |
| Kafka lanes: reports a second, in all, to the leader | 31,000 | 30,000 |
| Kafka lanes: frontier records a second, at most | 11,000 | 4,000 |
| TCP, every worker receives: connections | 160,000 | 1,000,000 |
| TCP, every worker receives: frontier writes a second, in all | 12M | 30M |
| The same, written by each worker, and again read by each | 31,000 | 30,000 |
| TCP, 32 workers receive: connections | 12,800 | 32,000 |
| TCP, 32 workers receive: frontier writes a second, in all | 980,000 | 970,000 |

The Kafka rows leave out the fetches that carry each frontier record to its lane's readers, and the senders' small
produce requests. The records themselves are about 72,000 a second, so a connection would carry one every 2 s at 400
workers and one every 14 s at 1,000. All the rest is frontiers, six for each event that a worker handles at 400.

## What the prototype lacks

- It works on one machine: writers find each other through a directory. It has no TLS or login.
- It has no back-pressure. A receiver that stops checkpointing fills its senders' heaps.
- Records go to every writer that holds bins of the receiving lane, as with Kafka, and not only to the bin's owner.
- Nothing carries handoff or upgrade records. A receiving bin's handoff falls back to its time limit (32 of 288
  handoffs in a drain), and later stages cannot be upgraded.
- If both kept checkpoints of a receiving bin are damaged, it stops for good. With lanes it replays from the start.
- Idle lanes are ticked through reports to the leader every 50 ms, so alerts in near silence should be slower.
- It has not been through the simulator or the chaos runs.

## Choice

The Kafka lanes stay. TCP is the faster on four workers, but it ties every checkpoint to others, and its frontier
traffic grows with the square of the workers, which is what this design set out to avoid. The version worth building
next, by this reasoning, keeps the records in Kafka and has the leader send the frontier to receivers directly, with
the lane offset that it holds for. That saves one of the two extra appends, and ties nothing together.
