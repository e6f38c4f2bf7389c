# Terabytes on many machines

## The question

A run of 400 workers holds over 1,100 cores, so each minute costs 19 core-hours, and two such runs must fit in 840. One of them must hold a terabyte.
Can the store lie on the workers' machines, so that seeding, copying and checking 2.6 GiB a worker add no more than a minute or two?

**Seeding and copying do, but the check does not.** Twelve workers were ready in under two minutes, and `verify` then took five to six. A terabyte therefore adds about 90 core-hours to a run. Nothing here has run with 400 workers.

## The store

A terabyte with standbys is two million reads of 1 MiB, and its check is some twenty million reads of a cell.

| Option | What speaks against it |
|---|---|
| Garage on machines of its own | [Six cores gave 260 MB/s](full-density.md#on-separate-machines-the-attempt-at-s3-failed). |
| Garage on every worker's machine | It scatters blocks, so every byte of the seed crosses the network, and every machine talks to every other. Not run. |
| SeaweedFS on every worker's machine | One filer would be asked about each of those reads. Not run. |
| **`SpreadStore`, a stand-in in which a file's name gives its machine** | Taken. It is no real store: it has one copy, no login, no syncing and no added delay. It shares its cores with the workers. |

A lane's files lie on the machines of its first workers, and each shard of the seed stays where it was made. Every byte still passes through the product's S3 client.

## The trial

These are two runs of one build from shortly after a2bd6eb5, on the same shared VMs: twelve workers of two cores, three brokers and a load of four, 60,000 events/s, 35 GB and one standby.
All 12.0 and 9.6 million scores came, and `verify` passed. The worst broker lost over half of its time to its host in both drains, so the latencies are those of slow machines.

| | First | Second |
|---|--:|--:|
| Until the job was created; all was seeded; it ran, s | 18; 60; 70 | 27; 58; 67 |
| Until three quarters of the bins had standbys; all, s | 111; 131 | 108; not timed |
| The load; `verify` after it, s | 200; 351 | 160; 304 |
| Scores' p99, ms: the floor; steady; in the drain | 58; 163; 332 | 121; 195; 224 |
| The last handoff of the drained worker, with 2.9 GB, s | 7.6 | 3.5 |
| Uploaded in the drain's minute, over that state | 0.21 | 0.24 |
| Until all had standbys again, s | 40, and then lost again | **Not in that minute** |
| Copied in that minute, GB, where 5.8 would do | **13** | **26** |
| Workers demoted in it | **3** | **3** |
| The longest score after two neighbours were killed, s | 3.4 | **12** |

**D1's 30 s were missed, and demotions multiplied the copying.** Workers were demoted because their threads were stopped for 26 to 107 ms. Their bins went to standbys, which had to be replaced in turn.
We did not separate the hosts' share in those stops from that of the copies and of the store, which has since been given a lower priority. The later faults took a quarter of this small cluster, and it was never protected again.
Disks then held up to 17 GB, for 2.9 GB that a worker first owned. So disks with 24 GB free allow 400 workers about 1.4 TB.

Steady workers were 23% to 28% busy, brokers 35% and the load 20%. So the load needs fewer machines than it had, but a worker keeps its two cores for copying and checking.

## What the check waits for

It reads each cell of the seed that an event needs, through the SDK, at about half a millisecond of processor time with its code still cold. A lane's first two seconds of input need 80,000 cells, and took a minute.
It also runs each event twice, first to find those cells. All shards then wait for the slowest.

| Tried | Result |
|---|---|
| A fixed heap with huge pages, and a larger young generation | Within the spread between machines, on three machines each |
| Following the load from its 100th second, at idle priority (the second run) | It ended 304 s after a load of 160 s, against 351 after 200. That is no gain, and it shared the machines in the faults, so it was removed. |

What is left is to compute a seeded cell and not read it, or to divide a lane among several checkers.

## Fewer minutes

These savings are estimates, since each change was made once and together with the others.

| Change | Saves with 400 workers |
|---|---|
| Machines wait for each other, so one command starts a whole run | Two calls to all machines, and the pauses between them |
| No qualifying. The sampler reports late wake-ups anyway | A minute, and the spare machines |
| No machines for the store, and 20 for the load | 68 cores |
| The floor's load starts when three quarters of the standbys are warm | 20 s in the first run |
| The seeder deletes all lanes' first ticks with one request | Up to half a second for each of 100 lanes |

Coordinators now touch their whole heap at the start. Their longest pauses were 27 and 48 ms, on two cores. The earlier 200 ms were on other machines, so that proves no cause.
