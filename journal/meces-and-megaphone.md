# Where Meces and Megaphone stop scaling

**Problem.** Both systems move keyed state while a stream runs. Could either design carry 400 workers and 6 TB? We
read their code (`ATC2022No63/Meces-artifact`, `strymon-system/megaphone`), measured Meces's own classes, and
estimated the rest. Nothing of theirs is in this project.

## Meces: switch first, fetch on demand

**First guess, wrong:** that it is limited by its experiments' single machine, single Redis and one-partition Kafka.
Those are limits of its scripts. Its Redis client shards, and more servers fix neither real problem.

- *Control traffic grows with the cube of the workers.* A round moves ten key groups, and sends the whole plan down
  every channel. One signal measured 2.4 KB at parallelism 5, 81 KB at 400 and 201 KB at 1,000. At 400 a round is
  160,000 signals, 13 GB (estimate), and about half a second of decoding on every task's thread.
- *State moves after routing has switched,* while the new owner's thread sleeps. Measured with its state table in one
  JVM, over loopback Redis and Kafka on two busy cores (range of medians, five runs):

| Fetched on one miss | Thread blocked |
|---|---|
| 1,000 tiny keys | 14 to 26 ms |
| One vehicle, 1.5 MB | 16 to 31 ms |
| 12 MB (6 TB over Flink's most key groups) | 45 to 79 ms |
| 73 MB | 300 to 1,050 ms |

- Progress is kept in memory only, so a crash can neither resume nor roll back. Scripted orders of calls lost state in
  three ways with no crash at all.

## Megaphone: bins, handed over at a logical time

Its model is the right one: many bins, a timestamped control record, and frontiers that say when the handover is safe.
What does not carry over (from its code; the figures are estimates):

- *A step pauses everyone.* Frontiers belong to an operator, and the bin's state travels at the handover. With 4,096
  bins of 1.5 GB that is 1.2 s a step at 10 Gbit/s; with 100,000 bins it is still 48 ms.
- *Progress is broadcast:* 160,000 messages a round, or 16 times our event rate at one round per 5 ms.
- One slow worker holds every frontier, and there is no fault tolerance.

## Choice

Keep Megaphone's bins and timestamped handoff, and change three things. Control records travel in the replicated log,
so they survive a crash. Frontiers are per bin, so only moving bins wait. State moves *before* the handoff: the new
owner loads a checkpoint and follows the input, so that nothing but a short record moves at the agreed time.
