# Declared time for bridges

## The problem

A bridge gave each partition's records times in the order of their offsets, and time never goes back. So one record with a fast clock made all that followed late, and the bridge guessed which records were wrong,
by a vote of the next 500. It also guessed whether a source was steadily behind. Each guess had a case with the same bytes and the other truth: [K1-10](bugs/K1-10.md), [dated-2](bugs/dated-2.md) and [connectors-6](bugs/connectors-6.md).
`verify` took the copies' times as given, and passed in all of them.

## Options

| Option | Outcome |
|---|---|
| A better vote | Tried twice in 0.4.0. Each fix moved the wrong case. |
| A declared lateness, with records still in the order of offsets | Not built. One record from a fast clock would still make the rest of its partition late. |
| Sort in the ferry | Not built. The ferry has no state, and bins drop repeats by each partition's highest offset, so copies must keep that order. |
| Sort in the bins' agendas, which spill to disk already | **Chosen.** The copy holds the timestamp, and only frontiers move time. |
| Copy a backlog without scanning it | Not built. No frontier could pass until all was copied, so the whole history would wait in agendas. |

## Choices within that

- **The lane judges lateness, and not the ferry.** A successor starts from older progress than its predecessor's last frontier, and a woken ferry can still append. The ferry only counts, so its count can miss a record at a takeover.
- **The copy holds the declaration,** so a replay needs no version of the job and no number of rules. Bridges' lanes have no upgrade records, so the leader's directions list the versions.
- **A waiting copy's cause is its original's place.** A second copy after a loss then has the same order within its millisecond.
- **A late record applies at once.** Keeping it for the next millisecond was simpler, but a late backlog would then lie in one millisecond of an agenda, which must fit the heap.
  Its cause sorts after those that waited, or a later stage would see one key's records of that millisecond in another order than the first stage did.
- **The scan leaves out records that are late already,** or one device with an unset clock would hold back every backlog.
- **The number of partitions is proved as their ends are.** It was up to 5 s old, so a prompt record in a new partition could have been rejected. That costs ten metadata requests a second for each thread with a ferry.
  Every live broker [is asked](bugs/connectors-6.md).
- **Time no longer waits for a topic's first record.** That helped only the first batch of a history that was written after the job began.
- **Before format 5, heads are merged by timestamp,** since older nodes apply each copy as it comes. The other way was to stop the bridge for the length of a rolling upgrade.
- **The frontier goes by the earlier of the agreed clock and the worker's own.** The agreed one follows a broker that is up to 5 s ahead, which would have made prompt records late.
- **A stop takes the place of a guess about other jobs' copies.** Dropping a foreign bridge's repeats would take state for each pair of partitions, and trust in a header that cannot be checked.

## A wrong guess

Seeds 72 and 261 failed once the simulator set brokers' clocks wrong: "time stands still". It did not. A broker had stamped bridged records minutes ahead, and they waited for their timestamps.
The check of progress now awaits a bridged record's output only from 5 s before its timestamp. The case is real, though: with `LogAppendTime`, a wrong clock of the bridged topic's own broker
changes the order of a key's records, as a producer's does. Keeping the order of offsets there would bring back connectors-6 for that topic's history.
[A later change](bridge-time-remainders.md) keeps that order wherever the wrong clock can be told.

## Cost

`experiments/backfill/cost` reads a history of 3 million records in 4 partitions, with one thread that copies them and runs a function, a window and a later stage.
The figures are that thread's, for each record, in three rounds on a busy machine. The new build also has the release's other changes, which were not taken apart.

| | CPU, µs | Allocated, bytes |
|---|---|---|
| 0.4.0 | 5.9, 6.1, 6.4 | 2,470, 2,400, 2,410 |
| Own timestamps | 7.3, 7.3, 6.6 | 2,660, 2,750, 2,790 |
| Arrival time | 6.1, 6.7, 6.2 | 2,560, 2,500, 2,580 |

Own timestamps cost 4 to 25% more CPU, and fetch a backlog twice. Output always waits for the lateness: with 250 ms, the workers' p99 was 363 and 387 ms. Events of a lane that has sorted no longer pass its timers.
`DecompressionBudget` came after these runs. It adds one look into a map for each slice.
