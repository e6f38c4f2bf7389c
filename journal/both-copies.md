# Losing an owner with its standby

## The problem

With two minutes to replay from the store, output waited 19.5 s (`experiments/dense`, 3.3 GB, a store that adds 30 ms). The target is 5 s. By estimate the fleet would wait 20 to 40 s, for two reasons.

- A checkpoint was up to 300 s old. Each of eight takers would read six million of the lane's records.
- A `Detour` sees only what its cursor has fetched, and at most 8,192 records. For a taker with an eighth of one worker's bins those hold about seven cold cells, so a thousand cells take 150 trips.

A wrong guess came first: 120 requests in flight in place of 32 gave 21.0 s. Nothing asked for that many, and the processors were full.

## A younger checkpoint

`experiments/full-density/CheckpointBytes.java`, three simulated days at the fleet's density:

| Between checkpoints | MB/s a worker | Writes/s | Runs in a shard | The longest replay, in a lane's records |
|---|--:|--:|--:|--:|
| 300 s | 0.55 | 0.050 | 13.4 | 6,000,000 |
| **60 s** | 0.87 | 0.102 | 17.3 | 1,200,000 |

So C1's targets of 0.6 MB/s and 0.1 writes/s are given up for this one. On S3 the writes cost about $260 more a month, for 400 workers. A `checkpoint-interval` of 25 s brings the old rate back, and slows takeovers without a standby too.

## A second reader

| Design | Outcome |
|---|---|
| Let the cursor fetch more, and the detour look further | Each look has to pass over all records before the new ones, so its cost grows with the square of the distance. The records also stay in memory. |
| **`ReplayScout` reads the lane once more, and rehearses its bins' events** | It keeps no record, and stops at 1,024 cold cells ahead of the cursor, so that none is evicted before its turn. It runs only while a taker's files are still in the store. |

In `FarReplayTest`, 20,000 events with a cold cell in every 200 take 2.3 s of simulated time without it, and 1.0 s with it. If a taker is killed meanwhile, they take 3.0 and 1.1.

On real workers, `experiments/dense/side-by-side.sh` ran 857ec5f2 with and without the scout, on ten cores each. Three workers had 2.5 GB and 5,000 events/s each, with files in memory and no standbys.
One was killed when its checkpoint was 55 s old. That is three times the bins that an owner and its standby lose together, on two takers. Every output was checked.

| The longest wait of the lost keys, s | First run | Second run |
|---|--:|--:|
| Without the scout | 4.59 | 4.42 |
| With it | 2.85 | 2.80 |

**A fault in its first form:** a reader that the cursor had overtaken was opened again just ahead of it, and so again at nearly every cold cell. It now starts beyond what the detour has seen.

**Not done:** takers that have never worked still run code that is not compiled, which cost 10.6 s in 0.6.0. With standbys that concerns only a spare worker that holds nothing.
