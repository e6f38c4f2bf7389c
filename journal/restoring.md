# Restoring a savepoint

A savepoint could be taken, but nothing could start from one. A job's lanes and bins were fixed for good, and three bugs waited for a way to rewrite state.

## A restored job is a new job

| Question | Options | Chosen, and why |
|---|---|---|
| Where are the first checkpoints named? | A first record in each ledger, as `seed` has, or the job's record | The record. It is one atomic write, and a ledger that goes back cannot lose it. `seed` also has to trim a tick from each lane, so that no bin replays onto empty state. A restored bin simply has no empty origin. |
| How does a job take over its own name? | Delete and remake the internal topics, or number them | Numbers. A paused node of the old job writes by topic name, and could reach a ledger that was made again. The record is replaced by an amendment, of which only one counts, so a second restore is refused at no cost. |
| Must the old writers be fenced? | Yes, or no | No. Only a final savepoint gets the sinks, and after it no copy of a bin has later output. |
| How are the old job's copies known? | By their form, by an offset, or by its secret | By the secret. Their form would also swallow the copies that a mirror brings, which are rejects today. No offset bounds a late copy. |
| How do machines share the work? | By share, or by range of hashes | By range. A bin then has one writer and perfect runs. By share, each file is read only once, but a bin of 40 GB would get hundreds of overlapping runs. A savepoint from a table has no ranges, so every machine reads all of it. |
| What does `verify` start from? | The first checkpoints, or the savepoint | The savepoint. From the checkpoints, a key in the wrong bin would be missed by both sides alike. |

Cells are sorted on disk in pieces of 24 MiB. Timers become agenda pages, and windows become cells, so loading a bin needs no heap for either.

`seed` keeps its own builder. It computes each cell on demand, so it writes its state once and needs no scratch file, and `verify` reads it lazily. Through a savepoint, the same state is written three times and must fit in `verify`'s memory.

## What is refused

A live savepoint never gets its job's sinks. The plan was to treat it as a restore point. But a new job has another secret, and makes its copies and frontiers again, so the times of rejects, of late records
and of bridges that count on arrival can differ. Its replay could not be matched with the old ordinals. Doing it right means giving the *same* job checkpoints that hold its waiting records again. That is not built.

## What went wrong

- A savepoint said that a bridged topic was covered up to the *furthest* ferry's offset. Every ferry reads all partitions for its own lanes, so it has to be the least. It takes over eight lanes, which no seed had. We found it by reading.
- A restored lane had waiting records in its agendas while its order said that it had none. Its frontier could then pass them. The record now has the time of the last one. This too was found by reading. `RestoredAgendasTest` shows it.
- The stop of a final savepoint was only in Kafka, so going back undid it. It is now in the logbook before the manifest is written.
- A stopped job's lanes that wait have checkpoints beyond the savepoint's offsets, and its leader could trim up to those. It now holds the input.

## A job whose time has leapt

No cut at one time exists, since one lane has passed every time that the others can reach.

| Option | Verdict |
|---|---|
| Make all lanes leap, and cut there | Every time to live would run out, and every window would close early. |
| Cut the leapt lane by offset, while the job runs | Exchanges would have to keep that lane's records and drop the others', which is a second protocol in the cursor. |
| Cut at the lanes' ends, while the job is down | Chosen. It reuses the trial replay of `migrate`. It costs a stop of the producers, and is refused unless every bin's counts equal those of its clean stop. |

Windows and waiting records are brought back, since the engine knows what their times mean. Timers are not, since a function may compare them with a stored time. Totals that wait in an exchange name the old bins, and are refused.

## Runs

`experiments/restores/run` has the scenes. Each ran on real processes at about 2,000 events a second, with the restore itself, a worker, and then all nodes killed. A model that knows nothing of savepoints judged all output.

| Scene | Outputs, all right |
|---|--:|
| 4 lanes to 16, and then other bins, in the same topics | 745,834 |
| Another Kafka, with 3 lanes | 180,659 |
| One bin of 1,042 MiB into 64, by two shards with 160 MiB of heap each, in 9.9 s | 236,207 |
| Mended code beside the job, into new sinks | 244,826 |

10.2 GiB in cells of 1 KiB went into 16 lanes and 1,024 bins in 36.3 s, with a heap of 512 MiB. Copying and syncing the same files took 31.9 s. That was one run, on four busy cores.
The scratch file is not synced, and the machine had the memory to cache it.

The mended code in that table began from a savepoint that was taken 20 s before the restore. The scene `day` does the same over 25 hours of input. It has never been run, so nothing shows yet that a whole day can be reprocessed.

In the scene `leap`, all clocks were eight days ahead for a while. After the offline savepoint and the restore, windows had counted all 161,065 answers, and new events had their true times.
