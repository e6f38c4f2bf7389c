# Early reports

## The problem

[The controller](controller.md) needed three reports, which come 200 ms apart, and the owner then had to work through its backlog to the handoff's record.
A slowed worker's output was prompt again after 1.0 to 4.5 s, and a surge kept scores waiting for up to 378 ms.

## What was built

| Change | Why |
|---|---|
| A writer's `Alarm` looks every 40 ms. If events take 80% of that time, or the thread is denied half of it, its next reports come at once, up to seven. | Reporting that often all the time would be 10,000 messages a second among 400 workers. |
| Its standbys get no time for the first half second. | They stay warm for two seconds, and a tenth of the thread is most of a small overload. |
| The leader reviews within 20 ms of an early report. | It did so every 100 ms. |
| A thread that has been busy for under half a second is hot only in a *surge*: it applies 1.4 times its former events, less what the second before lacked. | A producer's stall ends in a burst that fills a thread just as a surge does. A surge also counts during a closing. |
| A thread is crippled once it has been denied 80% of its working time in two or more reports, and has lost 150 ms besides its longest stop. | One pause never suffices, however long. |
| A hot or slow owner's `Assign` has a time that has passed, so it releases where it stands. | The standby has the output already. Such a step counts as fallen back. |
| A crippled writer's bins without standbys are copied at once. | They waited for 2 s first, and were prompt after 2.6 to 3.5 s. |
| A thread that is denied a fifth of its time has to be busy for five seconds, unless it is in a surge. | On full cores, two plans were made in ten seconds of even load. That run was not repeated. |

These are the longest waits in the simulator, in ms, for three phases of the fault. Each row adds to the one above.

| | Load tripled: first stage | Later stage | Slowed 10 times: later stage | Slowed 40 times |
|---|---|---|---|---|
| Before, in an earlier run | 282 | 390 | | |
| Early reports, standbys that yield, and a slow owner that releases where it stands | 127, 120, 147 | 173, 171, 235 | 387, 433, 405 | 434, 460, 488 |
| The leader reviews at once | 107, 102, 149 | 142, 171, 216 | 340, 357, 304 | 502, 429, 467 |
| A hot owner releases where it stands | 57, 70, 108 | 139, 138, 191 | | |
| A surge is told by events, and not by all items | 61, 58, 52 | 115, 113, 103 | 341, 353, 403 | 499, 431, 472 |

The owner could also choose a clean time for itself, with no record. `verify` proves an agreed time from the lane's record, so that was not built.
The alarm reads the thread's clock 25 times a second, and adds nothing for each event. That was not timed.

## With processes

The scripts are in `experiments/controller`. Each set-up had four workers of one thread, one broker, one standby and files in memory, on 8 or 12 of a machine's 32 processors, beside two others. The host stole under 0.5%.
Every output of every run passed `verify`. The earlier figures are from another day, and were not taken in turn.

| Case | Before | Three runs | Target |
|---|---|---|---|
| `slow.py 10 40 10`, slowed 10 times: when the last score or alert was due that waited over 100 ms | 4.5, 1.2, 1.6 s | 0.85, 0.75, **1.48** | 1 s |
| Ten seconds later, a second slowed 40 times | 4.5, 1.0, 1.3 | 0.66, 0.71, 0.70 | The same |
| `slow.py 40 10 3`, slowed 40 times | 1.0, 1.0, 1.8 | 0.85, 0.86, 0.76 | The same |
| Three seconds later, a second slowed 10 times, while half of all bins lacked a warm standby | 3.4, 3.0, 3.5 | 0.71, 0.88, 0.95 | The same |
| `hot.py 3 1 10 0`, one lane tripled: scores' longest wait | 300, 378, 340 ms | 218, 257, 299 | 300 ms |
| Alerts' longest wait | 421, 557, 491 | **385, 404, 399** | The same |
| `hot.py 2.8 0.4 20 0 1 2`, a rush hour: all scores' p99 in each turn | | **62**, 45, **66**; 47, 30, 48; 46, **54**, 50 | 50 ms |
| The rushing lane's p99 | | 71, 55, 90; 53, 32, 57; 49, 65, 59 | |

The rush hour has the shape of `bench M6`, in which the other lanes get less, but turns of 20 s and not 30. The earlier 116 to 171 ms had the other lanes at their full load, so they do not compare.
No plan was made in eight seconds of even load, and no bin moved twice. Every worker that was slowed 40 times was evicted, and two of the six that were slowed 10 times.

An earlier comparison in turn, with four set-ups of eight processors, told a surge by all items and lacked the last two rules. It said little. The host stole up to 14%, so two of its runs were calibrated to too low a rate.
In the third, with all four lanes tripled in turn, the new code was no better: its turns had a p99 of 150 to 605 ms, against 162 to 227. Own bins and standbys then ask for 4.3 of the four threads.

### What stands in the way

- **Seeing a surge takes 200 to 330 ms,** and scores are about 100 ms late by then. Three looks after the first are the least that gives a pace.
- **The handoff takes 50 to 380 ms,** in which its bins send nothing. It was longest with one lane tripled, when the takers are busiest. Its parts were not traced.
- **One plan does not end a tripled lane's overload.** A last step began after 1.6, 4.4 and 3.1 s, although scores waited under 60 ms again at 1.2 s. The simulator shows a second plan too, so early reports probably understate the load.
- **Alerts wait 100 to 170 ms longer than scores** in that surge. A later stage on a full thread still gets only a tenth of it, and more was not tried.
- **A worker that is slowed 10 times may be waited for, and then evicted anyway.** That was the run of 1.48 s.
- **On a starved host it still moves bins in vain.** With a load average of 200 and faults every minute, it made 62 plans in 12 minutes for three workers at 150 events/s, and called each hot in turn. Every output was right. Time that is denied counts as load, which is the likely cause. Whether that build had the last rule above was not checked.

So the autopilot stays off for new jobs.

## Short turns in a surge

The simulator met the targets only while a tripled lane asked for 108% of a thread. A real thread also pays for its sockets, so we gave it 137%, in events of 0.2 ms. The same symptoms as above then showed: late alerts, slow handoffs and further plans.
A turn of costly events lasted 50 ms, and a report, a handoff and an alert each pass through several cycles. These are three simulated runs each, in ms.

| Turns of fresh events | Scores' longest wait | Alerts' | The first handoffs | Plans |
|---|---|---|---|---|
| Up to 50 ms | 241, 281, 278 | 1,153, 897, 1,146 | 170 to 280 | 3, 2, 3 |
| Always 4 to 8 ms | 80, 90, 96 | 101, 85, 80 | 35 to 60 | 1, 1, 1 |
| **The same for the half second after events have filled the thread** | 96, 85, 104 | 82, 85, 86 | 40 to 60 | 2, 1, 1 |

Short turns at all times failed five tests. The autopilot moved bins in closings, and beside crowds of timers a thread never rested. They were withdrawn.
**None of this has been timed with processes,** so M5 and M6 still count as missed, and the autopilot stays off for new jobs.

## Starved machines

`StarvedAutopilotTest` gives each of three workers a quarter to a twelfth of a core, which changes every few seconds. The autopilot kept moving bins, since time that is denied counts as load.
Where most threads are denied over a fifth of their time, one is now hot only if its bins ask for 1.3 times the mean work, without denied time.

That passed by luck at first. A worker that made up for a backlog seemed to have more work, and the worst of the moment was demoted, which left the others uneven. Work now leaves catching up out, and there a worker is slow only with a quarter of the time that most have. Eight seeds now make no plan in 70 s.

## Lost packets

`DemotionTest`'s worker that loses a tenth of its packets was prompt again after 1.8 to 3.0 s for eleven of twelve starts, and after 4.6 s for one. Its delay rises and falls by chance, and a fall passed for catching up.
For a writer that waits for the network, the trend no longer counts. That start now takes 3.5 s, and the others are unchanged.
