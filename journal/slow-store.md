# Recovery with an overloaded store

**Problem.** In [the outside check](outside-check.md) on 11 machines, scores waited up to 166 s after power cuts, with
under 400 MB of state. The store was one Garage server with two cores, which syncs every write.

**Checkpoints alone kept that store saturated, and a takeover's thousands of small reads queued behind them.** Since
`bde1a08` the longest wait was 32 to 59 s in five runs, where it had been 103 to 146 s. [A later run](#writes-that-never-finish), on slower machines, took 85 s. A power cut to all servers accounts for about 20 s,
before any worker reads its first checkpoint.

## What the store was asked

Two runs had a temporary line of log for each request that a worker made for a file, other than reading a manifest. The
old one is `9b4b55e`. Times are medians, and *at once* is the mean number of requests in flight from all four workers.

| When | Build | Writes | Time | At once | Reads | Size | Time | At once |
|---|---|---|--:|--:|---|--:|--:|--:|
| 90 s before any fault, with moves | Old | 853, 344 MiB | 699 ms | 16 | 805, 114 MiB | 45 KiB | 238 ms | 6 |
| | New | 585, 398 MiB | 161 ms | 2 | 1,826, 729 MiB | 284 KiB | 48 ms | 2 |
| 15 s in which one worker is lost | Old | 84, 81 MiB | 305 ms | 3 | 703, 43 MiB | 3 KiB | 455 ms | 27 |
| | New | 54, 90 MiB | 481 ms | 3 | 348, 132 MiB | 242 KiB | 115 ms | 6 |
| 24 s from the last restart of everything | Old | 98, 11 MiB | 236 ms | 2 | 2,439, 287 MiB | 50 KiB | 295 ms | 34 |
| | New | 78, 83 MiB | 167 ms | 1 | 1,137, 637 MiB | 627 KiB | 87 ms | 6 |
| The 30 s after that | Old | 379, 262 MiB | 715 ms | 18 | 518, 73 MiB | 81 KiB | 1,409 ms | 31 |
| | New | 124, 285 MiB | 799 ms | 7 | 534, 231 MiB | 286 KiB | 70 ms | 5 |

- **The store ran out of requests, not bytes.** It managed about ten writes a second, and as many deletions, for which its disk
  did some 4,000 writes a second. Two of a checkpoint's three files had a few KiB.
- **Nothing held checkpoints back.** Each of eight writers has up to six lanes, each of which rested for at most 5 s. After
  a takeover a lane has several cursors, and so up to four times as many checkpoints.
- **Reads waited for the writes.** They took 0.1 s just after the restart, and over 2 s once the first bins to resume were
  writing checkpoints. That left 10 to 13 reads a second for the bins that had not resumed.
- **Paced copies took their share of those,** 80 KiB at a time, on the same eight threads of each worker.
- **A takeover read much twice.** Restores and `Preload` made 1,595 reads of 115 MiB, and the copy then fetched the same runs.
  Since these checkpoints are small, the replay waited for the copy anyway.
- **Any failed request released the reads that were waiting for a copy,** as if the disk were full. So a write that timed
  out could send the store a request for each cell. This is from the code; the traced run shows it only while the store was down.

## Wrong guesses

| Guess | Finding |
|---|---|
| Writes time out, are repeated, and pile up. So `3adda41` wrote one at a time for 30 s after a failure | 12 of the 1,091 writes after the last restart timed out, and no read did. With that rule, scores waited 68, 103, 117 and 146 s. It is gone |
| A restarted worker fetches what its disk has | It reuses sound files, as `RestoreTest` shows. But they are not synced, so a power cut drops the newest, and bins come back to other workers. Not changed |
| Collecting old files competes | Each deletion costs the store a synced write, but there is one only for each file written. Not changed, and not traced |

## What changed

| Change | Why so |
|---|---|
| `Congestion` stretches checkpoints by the square of a manifest's write time over 200 ms, up to six times | A small write is nearly all queueing, and shows each worker the others' load with no message. A whole checkpoint's time would also stretch large ones on a healthy store. The price is a longer replay |
| `RightOfWay`: a process's uploads and paced copies wait while output waits for a restore, a preload or a small copy | For at most 30 s, so that one unreadable file cannot stop all checkpoints. It does not reach other processes |
| From S3, a read spans gaps of up to 1 MiB, and a paced copy reads 1 MiB at a time | Half the requests for twice the bytes. A directory keeps its 64 KiB |
| A takeover of up to 64 MiB has no preload, and a follower that is assigned in mid-copy is treated as one | The copy answers every read |
| Only a failing disk releases the reads that wait for a copy | A failing store gains nothing from more requests |
| Up to 64 KiB of extras go in the manifest | Two files for most checkpoints. The format allowed it already. More would burden the leader, which reads every live manifest |

They were measured together, so **we do not know what each is worth.** The constants were chosen once, and not tuned.

## On 11 machines

The outside check with seed 47251 at 3,000 events/s, on virtual machines of two cores. Its 11 faults were timed after the earlier runs' logs.
Every output equalled the model's, and every run settled in time.

| Build | Longest wait for a score, s | Last step, s after the last restart | Steps completed | Other rules |
|---|--:|--:|--:|---|
| `9b4b55e`, traced | 146 | 100 | 538 | Five releases had no step |
| `93ddf8c` | 117 | 74 | 546 | Held |
| `93ddf8c`, late faults | 103 | 84 | 1,021 | Held |
| The change on `8cdf3ff`, traced | 32 | 41 | 1,241 | **One owner:** see below |
| `bde1a08` | 46 | 30 | 1,536 | Held |
| `bde1a08` | 52 | 37 | 1,159 | Held |
| `bde1a08`, late faults | 32 | 36 | 1,467 | Held |
| `bde1a08`, late faults | 56 | 25 | 1,433 | Held |
| `bde1a08`, late faults | 59 | 29 | 1,335 | Held |

Five runs shared one schedule, which waited for the slowest to be ready. So in four the faults came 50 to 65 s *late*: the
operator had stopped giving commands before the last power cut, which makes them easier. Moves go on until about 34 s after that restart in the others.
No request timed out after the last restart in any run with the change.

The waits of 46 to 59 s span two faults: some bins had not resumed from one when the power was cut. Those runs were not
traced, so the store's part in that is not known.

In the run that broke a rule, 44 outputs had exactly the time at which their tenure was released, a window's closing. The tenure's
ordinals cover them, and none was repeated. By our reading, a handoff was late in a partition and fell back at the very
millisecond that had been agreed, so that the history does not show it as fallen back.

## On one machine

```sh
experiments/slow-store/run.py RELEASE GARAGE FOLDER --seed 1
```

It puts Garage behind a proxy that models one disk: 35 ms for each file written or deleted, 4 ms for a read, and 20 and 100 MiB/s.
The outside check runs while one worker is killed, and then twice all four, with their disks emptied.

| Build, seed | Longest wait, s | In the loss of one worker | Reads | Time, s | Writes | Time, s | Steps completed |
|---|--:|--:|---|--:|---|--:|--:|
| `93ddf8c`, 1 | 58 | 9.9 | 7,918, 932 MiB | 0.30 | 2,063, 1,031 MiB | 0.40 | 385 |
| `93ddf8c`, 2 | 104 | 6.6 | 9,791, 996 MiB | 0.52 | 2,072, 1,103 MiB | 0.51 | 426 |
| `bde1a08`, 1 | 36 | 4.5 | 5,739, 1,285 MiB | 0.07 | 1,143, 817 MiB | 0.12 | 639 |
| `bde1a08`, 2 | 35 | 0.3 | 7,234, 1,614 MiB | 0.08 | 1,169, 945 MiB | 0.15 | 830 |

The eight processors were overloaded by other work, and restarting four workers took about 20 s. Every output was right.
In the last run, the one worker had just been drained. A third pair was given up for the runs of F1 below.
**Both new runs broke the rule that moves end.** They were over so soon that the check took its last look at `moves` just as
the leader began to refill workers that had come back, a minute after the restart. The second shows that plan under way.
In the first, `status` counted three more steps than `moves` had listed a moment before.

A first pair of runs is left out: the proxy took `100 Continue` for the answer, so that large writes hung.

## With a directory as the store

`tidewater bench F1`, in turns on those overloaded processors. All runs were verified.

| Build | Steady p99, ms | Longest wait, s | Under 50 ms again, s |
|---|---|---|---|
| `93ddf8c` | 54, 108, 461, 86 | 2.9, 3.1, 5.3, 3.7 | 4, 4, 41, 38 |
| `bde1a08` | 46, 96, 60, 447 | 3.4, 3.4, 3.5, 6.8 | 10, 17, 8, 41 |

**The new build waited longer in three pairs of four.** The noise is too large to tell whether that is real, so F1
has to be measured again on a quiet machine. Starved upload threads would look to `Congestion` like a slow store, and lengthen the replay.

## Writes that never finish

The first wrong guess above was only half wrong. In the outside check at `b9c87c5`, every writer's uploads began to time out 75 s after the last
restart, and still did when the run ended 90 s later. No output waited for them, so the check passed. But no checkpoint was seen to
complete, and the next takeover would have replayed everything since.

Four workers send up to 32 files of up to 16 MiB at once. If the store needs over 15 s for that, each is given up, with the store's work on it,
and sent again a second later. `Congestion` cannot help: it hears only of manifests that were written, and stretches only the next checkpoint.

| Option | Verdict |
|---|---|
| One write at a time after a failure, as before | It helps four workers. Four hundred would still overload the store (reasoning) |
| Always wait longer for a write | After the store has lost power, uploads would hang that long on dead connections (reasoning) |
| **Wait 2 minutes instead of 15 s, for 10 minutes after a write has timed out** | Chosen, as `S3Http`. One round is wasted, and not every one |

`run.py` with `--seed 1 --write-mib-s 3` shows it. These are one run each, and *given up* includes what the killed workers had in flight.

| Build | Written, MiB | Given up, MiB | Longest wait, s | Last step, s after the faults | Check |
|---|--:|--:|--:|--:|---|
| `b2efd5d` | 156 | 507 | 95 | Not within 120 | **Failed.** No write was answered in the last 90 s |
| `4df396c` | 267 | 156 | 30 | 47 | Passed |

The second run was over so soon that five writers still showed their first time-out, so it does not show that every upload ends.

## Still open

- The store is still busy nearly all the time. Only its queue is shorter.
- A large takeover's single reads have no right of way, and [full density](takeovers-at-scale.md) was not measured again.
- Scattered bins are copied from S3 with the gaps between them, which count against a move's pace.
- A request on a connection that has gone silent still takes 15 s to fail.
