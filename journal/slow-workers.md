# Slow workers

## The problem

In 0.4.0 a killed worker cost about a second. One that ran for 5 ms in every 200 held every alert and window for 35 s, until the fault ended, although all of its bins had warm standbys.
The leader knew only silence, closed links and stalled logs. `status` showed healthy workers with as much lag as the slow one, because lag included waits for others.

## What to measure

| Signal | Verdict |
|---|---|
| Lag or p99 against a fixed limit | Fires on every worker of a busy machine, and blames those that only wait. |
| Cost of an event against other workers' | Shows only a slow processor, and a hot key looks the same. |
| Acknowledged output against the standby's input | Not built. A standby sends nothing, so a slow broker under a lane's only owner would look like a slow owner. |
| Applied lane time against the standby's | Chosen. It covers events and timers, and both copies do the same work. |

Lane times are compared, and never two clocks: a report's delay is the time since the leader first heard of a later lane time. That errs low, by up to a report's interval.

The standbys of *all* the owner's bins must be on time. A hot key makes the owner late with its other bins too, whose standbys are well ahead. Only the hot bin's standby shows that the work is to blame.
It also proves that the takers can carry the load, since they compute it already, so there is no separate test of how busy they are.

## What failed

- **A slow broker demoted an owner,** in the simulator, when it answered each fetch after 300 to 900 ms. With one standby in the lane, that one was lucky for long enough. A longer test alone did not help.
  A writer that waits for the network is now charged only in lanes where some reader has had news every 300 ms for a second.
- **A longer time-out for workers that had been late did not end K1-16.** When all four workers were starved, the leader often heard nobody, took itself to be cut off, and ignored those silences. All four were evicted within 4 s, and output waited 160 s.
  It now counts a silence that outlasts its own deafness, and counts workers that are silent now among the late ones. The three runs then had one eviction between them, and waited 11, 12 and 10 s.
- **One worker of four starved ones was demoted** when it was unlucky for two seconds. Nobody is demoted now while several workers miss heartbeats.

A worker that is starting gets twice the time-out while its link is open. The cost is that the loss of its whole machine in those 15 s is noticed after 3 s.

## Results

In the simulator (`DemotionTest`), four workers were each a tenth busy. The times count from the fault.

| Fault | Demoted after | Evicted after |
|---|--:|--:|
| A fortieth of the processor | 1.2 s | 1.55 s |
| A slow disk | 1.0 s | 1.3 s |
| A tenth of the packets lost | 2.5 s | It released its bins |

On real processes, three brokers, two coordinators, four workers and the load shared four cores of a machine whose load was 60 to 150. Each row is one run, with a fetch interval of 5 ms, and every output was right.
Only the faulty worker was demoted, and its cause was named rightly. **None met the target of 1.5 s.** Healthy peers were often 100 ms late themselves, which raises the bar fourfold. That this explains the misses is inferred, and needs a quiet machine to show.

| Case | Events/s | Steady p99 | Bins gone after | Longest wait of its keys |
|---|--:|--:|--:|--:|
| G1, which began with 84 bins lacking a warm standby | 10,000 | 457 ms | 6.9 s | 4.0 s |
| G1, with 170 lacking one | 5,000 | 253 ms | 10.2 s | 3.3 s |
| G1-40 | 10,000 | 80 ms | 3.1 s | 2.8 s |
| G1-40 | 5,000 | 196 ms | 4.3 s | 4.4 s |
| G1-loss | 5,000 | 132 ms | 5.3 s | 2.3 s |
| G1-disk, 400,000 vehicles | 3,000 | 334 ms | 4.1 s | 4.4 s |
| G1-disk, 20,000 vehicles, which the fault hardly slowed | 5,000 | 218 ms | Over 60 s | 0.5 s |

Four minutes with no fault on the same cores, beside builds and tests, demoted and evicted nobody.

Each sleep of a thread now reads the clock twice more and looks at its cursors, and each writer sends five more small messages a second. Nothing was added for each event. That cost was not timed.

## Stutters, single stalls and cold code

**A worker slowed ten times kept up on average, and so kept its bins.** Reports come every 200 ms, so comparing lane times cannot see stops of 45 ms.

| Signal for the tail | Verdict |
|---|---|
| The p99 in load reports | It comes once a second, and includes the brokers' time. |
| The longest duty cycle | An owner of very many bins has long cycles that its standby has not. |
| The share of time spent waiting for a core | A busy thread on a shared core waits often, and harms nobody if each wait is short. |
| The longest gap between cycles, but at most the time that the thread neither ran nor meant to sleep | Chosen. It costs a reading of the clock for each cycle, and one of the thread's time for each report. |

The limit was 25 ms at first. A sleep of 20 ms hides that much of a stop, so the simulator reported exactly 25, and the limit is now 20.

**A worker was demoted just after a stall had ended,** when that could only do harm. One that has stood still once in ten seconds now gets as long again to begin catching up.
**And the 15 s that a new process gets ran out while it was idle,** so its first input met cold code with no allowance. Only time with input counts now.

An owner also gets 0.1 ms more for each bin that it has to release. With 100,000 bins, every demotion had ended in an eviction.

## The thresholds in 0.5.0

Five times a second, each worker tells the leader how far it has applied each lane. A standby runs the same input on another machine, so the leader can tell
a slow machine from slow work. It demotes a worker when all of these hold.

- The worker is late in one of three ways:
  1. It is over 300 ms behind in three reports in a row, is not catching up, and does not wait for the network.
  2. It is over 50 ms behind on average for about two seconds, and is not catching up.
  3. It stutters: in each of five reports in a row, its thread has been kept from running for over 20 ms at a stretch. A tight CPU quota does that.
- Each of its bins has a warm standby with under a quarter of that delay, and most other workers have as little.
- Its process has run for 15 s while the job had input.
- It is not just back from a single stall. A worker that stood still once gets as long again to begin catching up.

A hot key delays its standby too, and so do a slow broker and an overload of the whole cluster. None of them demotes a worker.

The demoted worker is asked to hand all of its bins over at once. If it has not done so within 0.3 s, or 0.5 s in the second and third cases, it is evicted. Such a handoff is no plan's step, so it shows in `owners --history` and the leader's log, and not in `moves`.

The leader demotes at most one worker in a minute, or 2% of them in a large cluster. It stops once a third of the workers are demoted, and while several workers keep missing their heartbeats.
All times on this page, except the reports' pace, are in proportion to `worker-timeout`. Raise that on machines whose speed varies a lot.

### The trial

A demoted worker goes on following bins, but those get other standbys too. No plan gives it bins unless there is no other worker to take them.
When it has followed for a minute without falling behind its peers, a rebalance gives it its share. That minute doubles each time it is demoted again within an hour, up to 32 minutes.
A worker that never passes gets another chance after 30 times as long. A new leader begins the trial again.

A worker that is evicted twice in a row for its silence, and comes back without a restart, is demoted too. While it owns nothing, it is evicted only after a minute of silence.

### Limits

- A worker is not demoted while any of its bins lacks a warm standby, and so never with `standbys = 0`.
- Only the applying of input is compared. A worker that reads promptly, but whose output is acknowledged late, is reported and not demoted.
- A worker that has been given far more than its share can be demoted, if its standbys keep up with that load between them.
- Later stages still wait out a pause that is too short for a demotion or an eviction.
