# One controller for hot and slow workers

## The problem

Release 0.6.0 had three mechanisms that moved bins unasked: demotion, relief of an overloaded worker, and the autopilot's rebalancing by fair shares. Runs with four workers and a costly model showed where they failed.

| Seen in 0.6.0 | Cause |
|---|---|
| Four of eight surges got a healthy worker demoted. It then got no bins, and p99 at the next peak was 7.9 s against a control's 28 ms. | Punctual standbys were taken as proof that the work was light, but three workers share them. The trial then failed in any general backlog. |
| A surge was relieved after 29 to 31 s, and a rush hour that moved had a p99 of 550 to 1,150 ms. | Relief needed a lag of 500 ms for 2.5 s. Below that, the autopilot waited for 20 s and rested for 60. |
| A second slow worker held alerts up for 17 s, and one that lacked some warm standbys for 9 s. | A quota of one worker, and a rule that every bin needed a warm standby. |
| Among 400 workers, four healthy ones were evicted during closings. | A demoted worker had half a second to release, while its output waited for brokers for which all waited. |

## The design

`core.control.Controller` is given each writer's reports, five a second, and a view of who owns and follows what. It returns remedies, and has no clock, ledger or thread. `coordinator.steering` turns the remedies into ordinary plans.
The demotion's direct assignments are gone, so every release has a step again, and a standby proves that it is level before output waits for it.

**What is measured.** The scheduler counts each share's time and items. A writer's *load* is its own bins' share of the thread, divided by the pace at which it gets through its lanes, so it can be above 1.
Timers and later stages count by their average over 30 s, since they come in bursts that events can pass. Nothing was added for each event but one addition. Each round reads the clock twice more for each share that has work. That was not timed.

**Hot or slow.** Times are in proportion to `latency-target`, here 50 ms.

| Evidence | Verdict | It keeps |
|---|---|---|
| Pauses of over 20 ms in three reports, a third of its time denied, and three times its peers' pauses | Crippled | Nothing |
| Such pauses in 80% of ten seconds, with less denied | Erratic | Nothing, if the others stay under 70% |
| Late and busy, and an event costs it four times what it costs any of its standbys | Crippled | Nothing |
| The same at twice the cost | Costly | What loads it to 60% |
| Late with time to spare, while most of its standbys are on time | Erratic | As above |
| Late and busy at the usual cost, or over 80% busy for a second, or 85% in three reports | Hot | With the autopilot 60%, and without it all |

A standby's cost is the higher of what its own and its followed events cost it. Following alone would flatter it, since it works in large batches and its waits for the disk are not counted.
A cost that no pause or disk explains counts only if every bin has a warm standby, or one dear key would condemn each of its owners in turn.

**Remedies.** Bins go heaviest first to warm standbys, then to cold ones, while the taker stays under 70%, or 80% if the owner cannot keep up. What is left is copied, after 20 s, or 2 s if output is late. Only copies rest.

**A wrong guess** ends after a minute without symptoms, or after five seconds if the others are over 80% busy. Both double with each relapse.

**Evictions.** `Releases` expects a release to take the owner's delay and three of its pauses. It evicts only if that is more than the last takeover took, and at least 500 ms, or four times that if some bin has no warm standby.
It never evicts a writer whose output has been unacknowledged for a report while that of a lane's other owner, or of a quarter of all owners, has too.

## What was tried

The simulated day is `SimulatedDayTest`: 400 workers as queues, six time zones in four hours, a tripled worker every two minutes and a slow machine every five. A copy takes 20 s. The figures are of seed 1.

| Rule | Spells over 50 ms | The longest | Late seconds in all | Bins that went back within half an hour |
|---|--:|--:|--:|--:|
| Shed to 60% of the present load | 123 | 83 s | 571 | 36 of 9,604 |
| **A backlog adds up to half to the load** | 123 | 33 s | 458 | 33 of 9,853 |
| That, and no bin may go back within half an hour | 127 | 160 s | 751 | 0 |

So a bin may go back, but only as the last resort of an overloaded owner. Its former owner is its standby, and often the only one with room.
With the final rules a day of true length (`-Dday.hours=24`) had 558 spells, of 1 s at the median and 40 s at most, and 108 of 69,225 moves took a bin back. Two more seeds of the short day had 38 and 27 s at most, with slightly earlier rules. No healthy worker was demoted. Even loads from 3% to 120% moved nothing.

These were found with real workers in the simulator (`HotWorkersTest`, `DemotionTest`), or with processes.

| First version | What happened | Now |
|---|---|---|
| Peers were compared by their last two seconds. | When all four turned slow at once, one was demoted for a cost seven times its peers' former one. | The worse of that and their last two reports. |
| A pause counted at three times the peers' mean. | On full cores a healthy process was demoted twice in three minutes. | Three times their longest, or else 85% denied, or two seconds of pauses. |
| A closing counted as a surge once events were 500 ms late. | Every closing of a second moved bins, because events that wait for their timers look like a backlog. | A burst of timers has to last five seconds. |
| Bins were weighed by their items alone. | A later stage's bin, with many cheap records, was taken for a third of the load, so relief took three rounds. | Such bins weigh at most what later stages and timers have taken. |
| A busy writer reported its bins each second, not every three. | A drain's plan then depended on where in a closing it was made, and two tests of p99 failed, at 403 ms for a limit of 301 and at 2,546 for 2,278. | Withdrawn. Bins go from all lanes alike, so old figures do little harm. |
| A step to a standby waited for capacity like any other. | Old figures sent a hot key to a worker that could not carry it. Its bin counted as leaving, so nothing else was done, and its keys stayed 170 ms late for ten seconds. | Such a step is rolled back after 2.5 s if it gains nothing. That key was prompt after 5 s. |
| A thread that was full but not yet late had to be so for six reports. | Real surges of 91% to 93% were noticed after more than a second. | Three reports at 85%. |
| With that, any full thread counted. | A pause of 300 or 700 ms moved bins, since the thread is full while it makes up for it. | Not within two seconds of a lone pause. |
| A worker was able to work again only if under a third of its time was denied. | With brokers and workers starved on four cores, one worker owned nothing for a whole run while the others were 25 s behind. That rule is the likely cause. | Where most wait as much, it is enough to run half as long as they do. That run was not repeated. |
| One report had to show output waiting for Kafka. | A writer with little output was evicted beside a slow exchange. | Any of three. |
| An owner without warm standbys was waited for ten takeovers long. | Its bins waited 5.9 s on full cores, and the takeover then took about one. | Four. |

A cost for each lane, and not for each writer, would tell dear bins from a slow machine more exactly. It was not built, since the highest of the standbys' costs errs towards "hot".

## With processes

Each set-up had four workers of one thread, one broker, one standby and files in memory, on eight cores of a 32-core machine that ran three others beside it. The host stole up to 7% in the first and third run.
The hot ones had a loop in the model, so that events took 36% of a thread. 0.6.0's figures are from another machine, and were not taken in turn. These runs are from before the two rules about full threads, which have been timed only in the simulator.

| Case | 0.6.0 | Three runs | Target |
|---|---|---|---|
| One worker gets 120% for 12 s, and then all get 83%, with the autopilot off. Scores' p99 at the end | 7,878 ms; control 28 | 43, 30 and 76; controls 56, 28 and 70 | Twice the control's: met |
| A worker's load triples: the longest wait of its scores; of alerts | Relieved after 29 to 31 s | 300, 378 and 340 ms; 421, 557 and 491 | 300 ms: **missed** |
| A tripled lane moves on every 30 s: that lane's p99 over each turn | 551 to 1,148 ms | 116 to 171 | 50 ms: **missed** |
| Slowed 10 times: the longest wait; when the last output was due that waited over 100 ms | 0.3 to 1.6 s | 754, 566 and 455 ms; 4.5, 1.2 and 1.6 s | 1 s: **missed** |
| Ten seconds later, a second slowed 40 times | 17 s | 926, 1,066 and 911 ms; 4.5, 1.0 and 1.3 s | The same |
| Slowed 40 times | 1.8 s | 1,018, 1,103 and 1,297 ms; 1.0, 1.0 and 1.8 s | The same |
| Three seconds later, with half the bins lacking a warm standby, a second slowed 10 times | 9.1 s, slowed 20 times | 1,056, 1,261 and 709 ms; 3.4, 3.0 and 3.5 s | The same |

The outputs of the first row and of the last four were all right. **Those of the second and third were not checked,** because a time limit ended each run during its check. A surge with two workers on other cores did pass it.
Each surge took one plan, and no handoff fell back. No worker that was slowed ten times was evicted, and each that was slowed forty times was. Whether any bin went back was not counted. The two waits of 4.5 s were not traced.

### What stood in the way

[Early reports](early-reports.md) took up the first and the third of these, and have the later figures.

- **A surge is seen only once it has begun to queue.** Three reports take 600 ms, and the handoff waits behind the owner's backlog. In the two traced runs, a turn's first two seconds had a p99 of 218 to 347 ms, and most later ones 22 to 50.
  So 50 ms throughout needs the bins to move before the load does, from a forecast, or standbys that send when the owner is late.
- **A later stage on a full thread gets a tenth of it,** which is why alerts wait about half as long again as scores. In the simulator that was 390 ms against 282.
- **A slow owner has to release.** It reads the assignment, appends the handoff's record, comes to it and waits for its acknowledgements, all at a tenth of its speed. Releasing where it stands as soon as it is demoted was not tried.
- **Standbys go cold above a third of a thread,** unless the machine has a core to spare, and above half in any case. Four simulated workers with 2.16 threads of work in all had a longest wait of 992 ms in a rush hour, against under 400 with 1.89.

The autopilot therefore stayed off for new jobs.

A job of 0.6.0 with three workers was upgraded one node at a time under load, the coordinator first. The new leader relieved a worker of 0.6.0 that was slowed forty times, and every output was right.
Such a worker does not say where its time goes, so it is judged by its delays and pauses alone, and can still be demoted for being hot.
