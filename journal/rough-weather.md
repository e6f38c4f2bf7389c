# Rough weather on one machine

## The problem

[With 400 workers](where-the-time-goes.md), a fifth of the machines were slow at any time, and output waited seconds for them. No case of `bench` had a slow machine for more than one fault, or more than three brokers.
So the largest gap could be seen only on hundreds of machines. W1 is meant to show it on one, in under four minutes.

## The design

| Question | Choice | Why |
|---|---|---|
| How is a machine slow? | It is stopped by signals for 45% of the time, for 3 ms on average. | The hosts' thefts were short, and hit every wake-up. Signals take no processor from the others. |
| Which ones? | Always a fifth of the workers and of the brokers, for spells of 10 s on average. | With each slow by chance, a short run may have none. The fleet's spells of 21 s would hardly change in a run. |
| Which bytes? | 521,000 windows in a closing, on nine brokers. | With two trios for the lanes, each takes about as many as one of the fleet's 15. Each writer has nearly three times the fleet's, since one machine cannot run enough of them. |
| Which floor? | A relay for each writer, on the job's trios, after the job, through the same spells at six times the speed. | A floor that ran beside the job would suffer from the job's closings, and so excuse them. The relays are threads, which a lock stops in place of a signal. |
| Whom to kill, and when? | The worker with the most state, 100 ms into a closing, once standbys are warm after the drain. It does not stutter. | That is the hardest moment. A victim that had lost its bins to the weather would make the kill look cheap. |
| Does the kill count against the other sinks? | Each target is judged for the whole run, and again before the kill. | One takeover is over 1% of so short a run, so it sets the p99 of alerts and windows by itself. |

## The baseline

These are `./tidewater bench W1 --seconds 10` on a 32-core machine that ran nothing else, with files in memory, **once each** and with the same seed. Every output was right.
The engine of 0.6.0 ran under the benchmark of c0caeead. By ed5e2901, [windows stayed with their lane](windows-sinks.md), [three small cures](small-cures.md) were in, and a takeover waited only for its own lane. So no one change gets the credit.

| p99 in ms, and in floors | Target, in floors | 0.6.0 | ed5e2901 |
|---|--:|--:|--:|
| The floor's p50; p99 | | 9.9; 34 | 8.5; 31 |
| Before the kill: scores | 1.2 | 61, 1.8 | 64, 2.1 |
| Alerts | 2 | 124, 3.6 | 121, 3.9 |
| Alerts' p50 | 3 | 57, 5.8 | 61, 7.2 |
| Vehicles' windows | 3 | 811, 24 | 651, 21 |
| Fleets' windows | 3 | 676, 20 | 191, 6.2 |
| The whole run: scores | 1.2 | 66, 1.9 | 65, 2.1 |
| Alerts | 2 | 864, 25 | 688, 22 |
| Alerts' p50 | 3 | 65, 6.6 | 60, 7.0 |
| Vehicles' windows | 3 | 1,712, 50 | 578, 19 |
| Fleets' windows | 3 | 1,901, 55 | 1,294, 42 |
| The killed worker's keys, in ms | 1,500 | 1,352 | 1,122 |
| Living workers evicted | 0 | 0 | 0 |
| The drain, in s | 15 | 8.7 | 4.7 |

**Every target of latency is missed, by both.** Windows have gained, and scores and alerts have not. The scores' p99 in the steady phase alone, which has one closing, was 40 and then 53. One run cannot say whether that is the price of the windows' new place.
[Six turns of each](windows-sinks.md#the-measurement) showed none.

A typical alert takes three times as long as a typical score, because it needs two more trips through Kafka and the slowest of all lanes. In the median second, a worker's scores had a p99 of 9 ms until they were computed, and of 38 for their append.

## What it does not show

- **It nearly fills 32 cores.** The engine took 10 and the brokers 16. An earlier run of 0.6.0 had a shorter warm-up and a busy host, which kept its processors waiting for 640 s in all, against 9 above.
  There the scores' p99 was 459 ms, windows waited up to 13.7 s, and the killed worker's keys 3.6 s. Its outputs were right, and its floor was not timed. So compare only runs on the same machine, in turn.
- **Loopback has no limit on a link,** and that is where a closing hurt at full size. `experiments/windows-sinks` adds one.
- **Twenty writers are not 400.** Neither engine evicted a living worker here, and a takeover had little of the exchanges to read.
