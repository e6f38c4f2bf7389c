# A standby and its owner share their files

## The problem

A drain to standbys took 4 s and reported nothing to copy. It then uploaded 3.55 GB for 3.4 GB of state, and bins lacked standbys for 113 s. That was measured with
`experiments/dense`: three workers of 3.3 GB, behind a store that adds 30 ms to a request. There were two causes.

- A standby forgot which of its files the store had whenever its pin moved, which is every 20 minutes, and at once after a seed.
- New standbys were given 128 MiB at a time with four downloads, which came to 31 MB/s beside a disk of 1,450.

## Sharing when a pin moves

| Design | Outcome |
|---|---|
| Read the new checkpoint's manifest, count on its files, and then ask for the pin | The prototype. It cut the upload from 3.55 GB to 0.14. But the ledger refuses the pin if another checkpoint has come first, and a standby that is promoted then has its publication refused and must load again. It also needed a fallback for checkpoints that come faster than manifests are read. |
| **Drop the base, ask for the pin, and count on its files once the ledger shows it** | A standby never counts on a file that is not pinned. For about a second in 20 minutes it counts on none, and a promotion then uploads everything. |

## Sharing for days

Owner and standby each merge their own files, so what they share fades. `experiments/full-density/CheckpointBytes.java 60 72 1` runs the real backend at the fleet's density for three simulated days.
Of its files' bytes, 94% are over an hour old, 76% over six hours and 30% over a day. It then models a standby from those checkpoints, and takes that one's own files to be as large as those that it lacks.

| A standby starts again from its owner's files | Times in three days | Downloads, MB/s a worker | A promotion uploads, on average and at most |
|---|--:|--:|--:|
| Never | 0 | 0 | 55%, 97% |
| When it lacks a quarter | 8 | 0.24 | 15%, 32% |
| **When it lacks an eighth** | 19 | 0.30 | 8%, 18% |
| When it lacks a sixteenth | 36 | 0.35 | 5%, 19% |

A quarter misses the target of 25%, and a sixteenth gains nothing in the worst case, which is one large merge. Only *lasting* files count, which the store had at the former pin already.
A small, busy bin is merged whole every few checkpoints, so it has none and is never renewed. A fixed six hours would have renewed idle bins for nothing, and busy ones too late.

**Rejected: swapping the files under a running standby.** Its own newer runs over the owner's checkpoint would give the same cells, with no reload. But a bin's cells also hold its agenda's pages, and which
entries are paged out depends on each writer's heap. The owner's pages would show through. Bins that began empty also have different hash seeds, and a removal leaves no trace if the bin's own files lack the cell.

So a renewal is a reload, made short. `StandbyRenewal` opens a second copy only to fetch its files, waits for the owner's next checkpoint, and then reports the bins as outdated, which the leader already knew how to handle.
It takes at most 256 bins or 1 GiB of a lane at a time, and only those lack a warm standby, for the seconds of the reload.

`sim/mutations` plants a standby that keeps its former pin's files, and seed 107 notices. It has to shorten the pins too, since few runs last long enough for a merge, a new pin and a promotion.
The tests of standbys had no janitor, and so could not have noticed either. They have one now.

## The pace

A worker now has five seconds of copying queued, with twelve downloads. Workers that fetch for standbys count against `cluster-copy-rate`, and their latency steers the pace, as with moves.
Before, a lost rack would have had every survivor copy at its own limit.

## One tree for a batch of merges

Each merge built its bin's whole list of runs anew. With the 4,096 shards of a 40 GB bin, 14 checkpoints took 15.2 CPU-seconds (`experiments/dense/ManyShards.java`). One list for each batch takes 1.5.

## All together

`experiments/dense/side-by-side.sh` at 857ec5f2: four workers of 3.4 GB, 600 MiB and 5,000 events/s each, on twelve cores, with files on a disk and the delayed store. Every output was checked.
The standbys' pins had moved, but they were minutes old, so the table of renewals above is the only evidence for old ones. The figures for 0.6.0 are from the run with three workers on four cores.

| | 0.6.0 | First run | Second run |
|---|--:|--:|--:|
| The drain, s | 4.3 | 1.7 | 1.7 |
| Then until all bins had standbys, s | 113 | 17.5 | 20.1 |
| Uploaded, by all workers together, MB | 3,550 | 89 | 123 |
| Downloaded, MB | 7,000 | 6,902 | 6,869 |
| Scores' p99 when steady; in the drain; afterwards, ms | 37; 35; 35 | 15.7; 23.2; 20.5 | 19.1; 14.7; 15.2 |

The first run's host kept its processors waiting six times as long as the second's. Its ratios miss 1.25, and one second of it had a p99 of 252 ms, which was not traced.
