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
| Late and busy at the usual cost, or over 80% busy for a second | Hot | With the autopilot 60%, and without it all |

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
The final rules gave a longest spell of 34, 38 and 27 s on three seeds, each with a median of 1 s. No healthy worker was demoted. Even loads from 3% to 120% moved nothing.

These were found with real workers in the simulator (`HotWorkersTest`, `DemotionTest`), or with processes.

| First version | What happened | Now |
|---|---|---|
| Peers were compared by their last two seconds. | When all four turned slow at once, one was demoted for a cost seven times its peers' former one. | The worse of that and their last two reports. |
| A pause counted at three times the peers' mean. | On full cores a healthy process was demoted twice in three minutes. | Three times their longest, or else 85% denied, or two seconds of pauses. |
| A closing counted as a surge once events were 500 ms late. | Every closing of a second moved bins, because events that wait for their timers look like a backlog. | A burst of timers has to last five seconds. |
| Bins were weighed by their items alone. | A later stage's bin, with many cheap records, was taken for a third of the load, so relief took three rounds. | Such bins weigh at most what later stages and timers have taken. |
| A busy writer reported its bins each second, not every three. | A drain's plan then depended on where in a closing it was made, and two tests of p99 failed, at 403 ms for a limit of 301 and at 2,546 for 2,278. | Withdrawn. Bins go from all lanes alike, so old figures do little harm. |
| A step to a standby waited for capacity like any other. | Old figures sent a hot key to a worker that could not carry it. Its bin counted as leaving, so nothing else was done, and its keys stayed 170 ms late for ten seconds. | Such a step is rolled back after 2.5 s if it gains nothing. That key was prompt after 5 s. |
| One report had to show output waiting for Kafka. | A writer with little output was evicted beside a slow exchange. | Any of three. |
| An owner without warm standbys was waited for ten takeovers long. | Its bins waited 5.9 s on full cores, and the takeover then took about one. | Four. |

A cost for each lane, and not for each writer, would tell dear bins from a slow machine more exactly. It was not built, since the highest of the standbys' costs errs towards "hot".
