# K2-24: Output stalls in a move of 100,000 bins

**Open** for a thread that cannot keep up.

- **Found by** `bench M3`, in which [720,000 scores never came](../full-size.md), and by its repeat for 0.4.0.
- **Cause.** Work that goes over all of a thread's bins leaves little for events and handoffs. Two such walks were new in 0.4.0. Each frontier was noted in every bin, which took half of the owner's thread, and each heartbeat asked every bin whether it needs room.
- **Fix.** Frontier reports rest for 1 ms for each 2,000 bins that they were noted in. Lack of room is looked for a few bins at a time.
- **Cost.** With 100,000 bins on a thread and two later stages, those wait up to 0.2 s longer. A lack of room shows up to 4 s later.
- **Still open.** Other walks remain, such as `Tenures.advanceChecks`. In the last light run, upkeep still took two thirds of a thread.
- **Test.** `ManyBinsTest` counts both walks. Its `aThreadTakesUpVeryManyBinsInSeveralCycles` is expected to fail: a thread takes up all 100,000 bins of a ledger record in one duty cycle, during which it answers no event.
  That is one part of the bug, and the likely cause of [two evictions](../busy-bins.md#what-is-left), which were not traced. The rest has no test, since the simulator charges no time for the engine's own work.
  A simulated drain does stall if the job's calls need more than the remaining thread has, but no program could keep up with those.

These are single runs on 32 cores that others loaded unevenly, so they do not show what each fix is worth. *Light* is `--rate 5000 --vehicles 200000 --state 256m`. No heap filled.

| Build | Case | Load average | Result |
|---|---|---|---|
| a76f2a3f | Full | 9 to 100 | Both workers were evicted, and output stalled. 3.4 of 12.1 million scores came, and none was checked |
| a76f2a3f | Light | 60 to 100 | Four evictions, and no end in ten minutes |
| The heartbeat's fix | Light | 35 to 110 | No eviction, and no end in ten minutes |
| Both fixes | Light | 35 to 45 | No eviction. The move ended, and every output was right |
| Both fixes | Full | About 55 | No eviction, and the run had not ended when it was stopped after 450 s. Nothing was checked |

The rest of frontier reports and the walks named above [have since been removed](../busy-bins.md), and the leader [no longer forces steps](../capacity.md).

## The full case, on a shared machine

`bench M3 --seconds 10 --extra-warm-up 10` ran once with each build, at a load average of 41 to 57. The later one has [the fix of move-1](move-1.md), which spares the destination its frequent checkpoints, and other fixes too.

| Build | Result |
|---|---|
| afae25f9 | It was stopped after 400 s, and the move had not been reported as over. It left no figures |
| With that fix | The drain took 60 s, nobody was evicted, and every output was right. Scores' p99 rose from 99 to 1,196 ms, and the longest wait was 1.9 s. Windows waited for up to 17 s, and 6,909 of 112,500 handoffs fell back |

The owner's closings took 7 to 9 s of every ten before the move. In the move they passed the 15 s for which events may go ahead of timers, and the worst seconds followed.
Single runs cannot show that the fix made the difference, so the bug stays open.
