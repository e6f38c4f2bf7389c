# Standbys hedge for a late owner

## The problem

A later stage applies records in order, so it waits for the slowest owner of any bin that feeds it. A pause of 0.9 s cost another stage's handoff [821 ms](bugs/K2-43.md), and a kill set the alerts' p99 of [W1](rough-weather.md) by itself.
Yet a standby has computed the same records, and holds them until the next mark.

## Rejections are the difficulty

Without one, a standby's records are repeats. But an input may fail on the owner alone, which then rejects it, while the standby has got through it and sent its result.

| Option | Outcome |
|---|---|
| The standby is one more [open sender](open-senders.md), which a rejection first closes | Not built. Each rejection would wait for a standby's answer, or for its eviction, its fence and a scan. |
| Hedges go only through the leader, which a rejection asks | Not built. It needs a leader for each rejection, and cannot carry a burst. |
| The standby claims a stretch of time ahead | Not built. An input in that stretch that fails everywhere could never be rejected. |
| **The standby records how far it has got, and sends once it has read that back** | The ledger orders that against any rejection, and the later of the two does not count. A hedge is then true for good, so it needs no fence, lease or scan of its own. Each step costs a trip through the ledger. |

[The architecture](../docs/internals/standbys.md#hedging) has the rules. The price is that an input which fails on its owner alone is not rejected once it has been hedged for. Its bin waits for a retry or a move.

## When to hedge

An owner is late by what other writers have reported, so an idle lane or a wrong clock starts nothing. While nobody is late, a standby sends one offer a second, and an owner notes 16 bytes for each exchange record. That was not timed by itself.

| Guard | Why |
|---|---|
| The standby must have been ahead one call earlier | If the lane's broker is slow, it is as late as the owner. |
| About 32 calls for each exchange in 20 ms, the latest owners first | The first version shared 64 among all exchanges. By reading, the windows' exchange then took them all in each closing. |
| A step has 32 KiB, and 1 KiB more for each millisecond of lateness | A standby sends windows' records one by one, where their owner sends totals. |
| No record may be over 2 s old | In seed 199, two stages read their backlogs at the 290 records a second that its log allows, and 13,678 were hedged repeats. We first blamed the seed's limit of time. This guard came after the timings below. |
| Its own appends to that exchange must take under 100 ms | The first version hedged into a slow exchange, and a scene of `DemotionTest` then saw a needless eviction. |

**Closings.** The first version sent nothing past a closing until the standby had finished it, and standbys wait out its first half second. Now a standby that is called for a channel of events alone lets events pass its windows.
Its record has two times, so that such a window can still be rejected. A stage with timers of its own, a source whose events wait, and the windows' own records still wait for the standby's closing.

We also let a standby that had been called for half a second catch up as if for a move. It did not shorten the scene that it was meant for, and the scene of a hot key failed in the same run, so it was dropped.

## What it gains

In the simulator, pauses of 0.3 to 4 s added 59 ms to a later stage's slowest output, and two at once 73 ms. That was the first version.

These ran on a 32-core machine that did nothing else, with files in memory, on one commit with hedging off and then on. Every output was right.
G2 was `bench G2 --rate 8000 --vehicles 16000 --state 50m --worker-memory 1g --seconds 8 --extra-warm-up 8`, with three seeds side by side on seven cores each, beside a fourth cluster. Those cores were full.

| G2, a pause of 0.5 s, in ms | Off | On |
|---|---|---|
| Added to the handoff | 523, 492, 485 | -3, 2, -5 |
| The longest alert | 545, 537, 545 | 252, 313, 259 |
| Added to the fleets' longest window | 264, 381, 327 | -105, -163, -75 |
| Scores before the pause, p50 | 49, 49, 54 | **75, 75, 69** |

**The last row may be a cost of hedging on full cores,** where some owner is always late. The three clusters of each column ran at the same time, so it may also be that minute's noise. It was not traced.

`bench W1 --seconds 10` ran **once each**, and the floor was a fifth better in the second run. So only the rows with the kill are beyond the noise.

| W1, p99 in ms | Off | On |
|---|--:|--:|
| The floor | 41 | 34 |
| Before the kill: scores; alerts; the alerts' p50 | 79; 131; 56 | 64; 96; 49 |
| Vehicles' windows; fleets' windows | 631; 141 | 487; 60 |
| The whole run: alerts | 893 | **120** |
| Fleets' windows | 1,040 | **176** |
| The killed worker's keys, the longest | 1,180 | 1,245 |
| Appends a second | 5,375 | 6,169 |

W1's latencies still miss their targets: scores take 2.0 floors, alerts 3.5 and their median 5.1, and vehicles' windows 17. Hedging cannot help a first-stage sink, nor an owner that is under about 60 ms late, which is the usual stutter there.

## Alerts at a closing, among 400 workers

One run at full size had the first version. The alerts' p99 was 250 to 450 ms in most seconds, and about 900 to 1,800 in the two seconds of each closing. **That is not traced,** since `status` was sampled only every five seconds, and never in those two.
Three seconds after a closing began, the fleets' frontier was 2 s or more behind in about two samples of three, and the vehicles' windows had a p99 of 1.0 to 1.9 s outside the drain. So some owners' closings do last that long. By reading, there are three candidates:

- The slowest owner's events are late in its closing. That version could not hedge for them, and this one can.
- The relay's allowance is one for all of a writer's exchanges. Once windows' records have used it up, alerts go straight to the log for 250 ms, on the connections that carry the windows' totals.
- The two exchanges share brokers, so the leader's frontiers and the receivers' fetches may queue behind those totals.

The next run should record, in each second, which lane holds the alerts' frontier and how many alerts go straight.

## Drift

A standby that has hedged finds its own drift at the next mark, but may be gone by then. So its record has each bin's last digest, which the other holders compare, and a successor's scan finds hedged records too.
That missed a record which only the owner computes, and which the later stage then drops as late, unless another followed it. So the record also names each bin's next ordinal, and the others check that their record of that ordinal is no earlier than the hedge's end.
One sum for all bins would be smaller, but those may have several owners. Leaving out the bins that have sent nothing would blame an owner whose checkpoint is ahead of its mark. An owner now notes 8 bytes more for each exchange record, which was not timed. 48 seeds with late owners reported no false drift.
One gap remains, as hedge-1: the owner is over 65,536 exchange records ahead, and the standby's copy is lost before the next mark.
After an accepted loss, a successor's scan also passes over hedged records.

## Checks

The first version passed 60 seeds with late owners, most with inputs that fail on one copy, 40 with losses and six whole runs. Of 80 seeds with hedging in closings, two failed, on a count of standbys that placement had wrong then.

`sim/mutate 40 4 Hedge: 900000000` found only four of the first eleven planted faults. `HedgedCopiesTest` has scenes for the races with a rejection, which are four of the others, but those faults were not run against it.
`RelayedRecordsTest` likewise has two of the three about when a standby's report counts. Nothing tests that the report waits for records that went straight to the log.
