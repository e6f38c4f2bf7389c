# A move that cannot be seen

**Problem.** At P1's load, one rebalance had raised the scores' p99 19 times and another 15 times, and neither was traced. A ferry's move cost 1.4 s on four shared cores. On small machines, a first drain gave 1.5 to 3.2 times.

*Wait* is the seconds for which a virtual machine's processors waited for the host's. The quiet machine had 32 cores (AMD EPYC), 128 GiB and one ext4 disk. Latencies are p99 in ms.

## The slow rebalance is the system writing dirty pages

`experiments/move-latency/on-disk RELEASE 250000` now also samples the machine's dirty pages, and the kernel's stack of any writer or broker's thread that sleeps uninterruptibly.
Its first run met the stall again (8a891422, wait 108). Every score came, and no output was compared.

| | Steady | A control | The drain | Until standbys are warm | On three workers | The rebalance |
|---|--:|--:|--:|--:|--:|--:|
| Scores | 21 | 16 | 24 | 23 | 22 | **145** |
| Alerts | 52 | 36 | 54 | 52 | 52 | **210** |
| Vehicles' windows | 342 | 256 | 262 | 459 | 471 | 426 |
| Fleets' windows | 102 | 55 | 66 | 67 | 50 | **211** |
| Compilers, ms a second | 203 | 94 | 734 | 511 | 371 | 402 |
| Workers wrote, MiB a second | 69 | 0 | 132 | 228 | 285 | 111 |

The four slowest seconds, of 348, 157, 81 and 72 ms, were all in the rebalance. In them no writer was held for over 7 ms. **Brokers' threads were,** in `ext4_da_get_block_prep` (21, 9 and 3 samples of 20 ms) and `folio_wait_writeback` (6).
An append waits there while its own file is being written back. Dirty pages had grown from 5 to 9 GiB, about a tenth of the available memory, which is where Linux starts to write them all. We infer that most were the workers' files, which nobody synced.
The machine keeps dirty pages for 600 s, where the default is 30. So the drain's copies piled up, and the next move crossed the line. That would explain why all three stalls were in the rebalance.

| Option | Outcome |
|---|---|
| **Workers write each finished file back after 3 s, one at a time** (`WriteBehind`). | Chosen. Nobody waits for it, and the disk's queue stays short. We saw a file's blocks allocated after that time. **Its gain in P1 is not timed:** the one run was cut off by its time limit before it printed. |
| Brokers reserve their segments' blocks, so that an append needs no lock. | In `experiments/move-latency/appends`, appends were blocked for over 5 ms 9 times against 18, and for at most 104 ms against 186. That is one run on a busy disk, and too little for a patch to Kafka. |
| Syncing a file as it is closed. | Not built. A takeover would wait for the disk. |

## A ferry rehearses

A follower of a bridge's bin runs a ferry of its own from the recorded progress, and drops the copies (`FerryRehearsal`). It stops after 262,144 records, and does not begin for a topic that has had under 8,192.
A standby thus warms up when the load first comes. Any other destination is not ready until it has kept up, or for 5 s.
`Ferry.copy` and the one call that differs are compiled apart, so that the first real append discards only that call.

`bench L3-ferry --seconds 10 --runs 2` ran on 16 processors beside another case, first without the rehearsal and then with it (wait 56 and 45). The time limit cut off each command's last check, so these figures count as unchecked. A run at 3,000 events/s passed the check.

| Scores | Steady | The move's seconds | The longest wait in them |
|---|---|---|---|
| Without | 189; 88 | 154; 149 | 175; 165 |
| With | 59; 104 | 59; 65 | 78; 89 |

So the move no longer shows above steady state. With cores to spare it had cost far less than 1.4 s. **L3's 50 ms is missed,** already when nothing moves.
Giving the ferry's thread no bins was not tried.

## The compiler

With 32 cores a first drain's compiling shows in the table above, and hardly in latency. It hurts where writers and compilers share few cores.

| Option | Outcome |
|---|---|
| More classes loaded beforehand. | Little is left. `experiments/move-latency/first-uses` counted 51 classes on three writers' threads in a first drain, 37 in the rebalance and 18 in a takeover. Of those, 93 are method handles that the JVM specialises by itself. |
| **The drill stands by, moves one bin at a time, and takes over as a standby that agrees.** | Kept, since those are the paths that real moves take. **No gain is shown:** a later build with it loaded 45, 54 and 11 classes. |
| A short slice for writers, which Linux 6.12 allows without privileges. | **No gain** in `experiments/move-latency/wake-ups`, one run on a busy machine. Beside two compilers at nice 4, turns ended 3.3 ms late at p99, against 3.9 and 4.6 with slices of 0.1 and 0.5 ms. |
| Compilers at nice 4 on every machine, and not only with two cores. | In that script, a writer that is half busy fell 65 ms behind three compilers at nice 0, with any slice, and 0.1 ms behind two at nice 4. So the harm is the share, and not the waking. **Not shipped:** it would slow the warm-up in a backlog, and the comparison on whole clusters was lost to a busy host (wait 2,118). |
| A long drill in the background, under load. | Not built. Its log, clock and job would be a second type at the hottest calls of an event's path. |
| A drill with a copy of real size. | Not built. At the start it would cost every worker, in tests too, the compiling that it saves. |
| Twenty drills at the start, or one with flags that profile every method at once. | They halve the traps, as the table below shows. **Not shipped:** both put the drill's types into the profiles of an event's path, and that cost was not timed. |

These counts are of the ten seconds from a drain's start in `experiments/many-bins/run`, with `-Dbins=1024 -Drate=20000 -Dvehicles=40000 -Dsteady=40`. Both writers and the leader share one JVM there, nothing is copied, and there is no Kafka.
The variants ran in turn, twice each, on a busy machine. The ten seconds before had 5 to 10 traps and 700 to 800 kB, give or take 200.

| | Traps | Code compiled again, kB | Compiled for the first time, kB |
|---|---|---|---|
| One drill, as shipped | 199; 220 | 1,817; 2,251 | 2,118; 2,470 |
| With `-XX:Tier0ProfilingStartPercentage=0 -XX:Tier0InvokeNotifyFreqLog=0` | 104; 73 | 1,770; 1,256 | 2,569; 1,851 |
| `-Ddrills=20` | 96; 101 | 1,027; 982 | 2,141; 1,943 |

So over half of a first drain's compiling is of code that has never been hot, and no short drill removes that. Twenty drills save about a quarter in all.

## What is left

- Time `on-disk` at P1's load three times. It takes 200 s, and over 240 with `VERIFY=1`.
- Compare twenty drills, and `--set java-options=-XX:CompilerThreadPriority=4`, on eight cores. Time their cost in `bench T1`.
- Vehicles' windows take about 340 ms with no move, against a target of 150. They grow with the bins that a thread gains, so 1.25 times cannot hold for a drain of one worker in four.
