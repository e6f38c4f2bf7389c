# Runs at full density, and the estimate for 6 TB

Full density is 15 GB and 5,000 events/s a worker. This entry keeps the runs and the arithmetic behind [the manual's sizing](../docs/scaling.md#sizing).

## What is known of a dense worker

| For a worker, unless it says otherwise | | How it is known |
|---|---|---|
| Files, after some days | About 1.6 times the live state, and as much again for standbys | Five simulated days |
| Indexes | 0.65% of the files, off the heap beyond 16 MiB | Their format |
| Checkpoints | See [C1](earlier-figures.md#cost-and-scale) | |
| The leader's sweeps of 6 TB | Each lane every five minutes: 27 requests and 71 MB a second, and 0.1 cores | 572,000 sparse files, with S3's delays added |

A bin without a standby resumes at the store's rate of small requests. Eight workers that all started with empty disks under full load, on a store that gave them
400 reads a second together, made almost no progress in 80 s. After such a loss, hold the input back until they have copied their files.

The figures below are from before standbys, marks and the store's queue. Four workers held 13 to 16 GB each, on machines of one core and 4 GiB, at 5,000 events/s each. The store was Garage on six
more machines. A move of 1.2 GB to a fifth worker stayed within 1.25x of steady in every run, and no handoff fell back.
**The worst second's 50 ms and the takeover's 3 s are missed.**

| Commit | 6992d8d | a3c47f6 | 10553cb with a trial change | 9067b2b, on busy hosts |
|---|--:|--:|--:|--:|
| Floor p99, ms | 21 | 20 | 20 | 28 |
| Scores p99, steady, ms | 55 | 42 | 32 | 334 |
| **In the 50 s from the move's start** | 37 | 41 | 33 | 105 |
| The moved keys' | 28 | 38 | 28 | 49 |
| Worst second; max | 62; 97 | 52; 84 | 75; 104 | 299; 352 |
| The move took, s | 26 | 18 | 20 | 23 |
| A worker with 16 GB killed: the longest wait, s | 12 | 13 | 11 | 19 |
| Other keys' p99 in the next 25 s, ms | 132 | 128 | 86 | 239 |
| Its keys' p99 in the 30 s after that, ms | 418 | 264 | 295 | 1,597 |
| Outputs | All checked | The same | Scores counted | Scores counted |

The last two had changes to takeovers that [were not kept](takeovers-at-scale.md).

## The estimate for 6 TB

For 2M events/s and 6 TB, with one standby. Rates come from the run with 400 workers and 100 brokers, and what depends on state from [the section above](#what-is-known-of-a-dense-worker).
The two have not been run together.

| | Size | Rests on |
|---|---|---|
| Workers | 400 of two cores and 8 GiB | 27% busy with little state, tunnels included. Cold reads and merges come on top |
| A worker's disk | 80 GB | 48 GB of files, its standbys' included, which may fill 60% |
| Lanes; bins | 100; 131,072 | Four workers to a lane |
| Brokers | 100 of four cores | Half busy, and each receives 10 MB/s. With 8 in place of 13, 52 workers had a p99 of 63 ms |
| A day of Kafka's logs, three replicas | Up to 88 TB | The same 10 MB/s. Sinks are kept for a week unless you change that |
| Coordinators | 2 of four cores and 4 GiB of heap | The leader's 1.4 cores |
| The store | 21 TB, taking 350 MB/s | Files of 1.6 times the state, 2.2 times those for restore points, and [C1](earlier-figures.md#cost-and-scale) |

| On S3, at $5 for a million writes or listings and $0.40 for a million reads | A second | A month |
|---|--:|--:|
| Checkpoints' writes, at 0.1 a worker | 41 | $536 |
| The leader's listings | 2 | $27 |
| Its reads | 25 | $26 |
| **Requests** | | **$589** |
| Storage, at $23 a TB | | $483 |

That leaves out the reads of moves, takeovers and standbys, which fetch about 0.3 MB/s a worker to keep sharing their owners' files.
It also leaves out traffic between zones, which clouds charge for. With three zones, two of Kafka's three copies cross one, and so do two thirds of all appends and fetches.
That is about 1.3 GB/s before your own consumers, or **$67,000 a month** at two cents a GB.

## Many writers on one machine

`experiments/many-writers/run RELEASE FOLDER --writers 400` runs that many writers as the threads of twenty workers. It drains a tenth, kills 5%, counts Kafka's requests and checks every output.
