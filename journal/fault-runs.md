# Runs under faults, of release 0.3.0

These runs are of commit `0547ca8`, with `synced` durability, and one standby, unless a row says otherwise. **All passed: no acknowledged input was lost, no
output was wrong, and no node stopped by itself.** Those on one machine had their files on tmpfs and shared 32 overloaded processors, which lengthens their waits.

| Run | Faults | Inputs | Longest wait for a score |
|---|--:|--:|--:|
| `chaos --seed 70901 --faults 60` | 60 | 1,469,053 | 61 s |
| `chaos --seed 70902 --faults 40 --set standbys=0` | 40 | 900,197 | 36 s |
| `chaos --seed 70922 --faults 40 --job operators`, on a VM of eight cores | 40 | 1,165,289 | 96 s |
| A [separate check](outside-check.md#release-030) with stock clients and its own model, with aborted transactions and upgrades of the job | 20 | 322,419 | 27 s |
| The same, with faults aimed at the moment a step is committed | 17 | 411,503 | 6 s |
| The same, with input being trimmed | 14 | 291,839 | 21 s |
| The same, through rolling upgrades from 0.1.0 and from 0.2.0 | 22, 26 | 438,527, 434,175 | 27, 25 s |
| The same, through stopped upgrades from both | 12, 9 | 208,639, 220,415 | 29, 34 s |
| The same on ten small VMs with an S3 server: a rolling upgrade from 0.2.0, three power cuts of all servers, partitions and lost disks | | 569,855 | 85 s |
| `chaos watch --seed 71021` on those VMs, at `1a1ed36`: kills, pauses, partitions and a power cut | | 198,742 | 36 s |

The separate check also holds previews, start times, daily rebalances and combined totals to the manual. [The journal](outside-check.md#release-030) has
every run, the failed ones too, and what was not checked. Two findings bear on users:

- On [a machine starved of CPU](overload.md#two-workers-that-take-turns), output may not resume until the load is lifted. There `chaos --job operators`
  missed its two minutes in three runs of six, one of them at the later commit `1a1ed36`. Every output was right.
- With an [overloaded store](slow-store.md), recovery takes a minute or more, and checkpoints fall behind.

## One fault at a time

This is `chaos --seed 70924 --faults 20 --at-once 1` with `--only` these kinds, at the same commit. The whole cluster was on one VM of eight cores, with little state.
The samples are small. [The earlier figures](earlier-figures.md#failures) have takeovers at full load.

| Fault | Samples | Longest wait for a score: median, worst |
|---|--:|---|
| A worker killed | 3 | 1.4 s, 1.7 s |
| An owner and its standby killed | 2 | At worst 3.3 s |
| A worker paused | 2 | At worst 1.9 s |
| A worker cut off from everything | 5 | 1.2 s, 4.4 s |
| A worker stopped with SIGTERM | 3 | 0.4 s, 0.5 s |
| The leading coordinator killed | 3 | 0.4 s, 0.5 s |
| A broker killed | 2 | At worst 6.1 s |

[The journal](chaos.md#runs) has earlier runs with the other kinds, S3 and full disks.
