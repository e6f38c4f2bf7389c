# One tool for large runs

**Problem.** [The run of 0.6.0 on 400 machines](where-the-time-goes.md) needed five instruments beside `experiments/many-machines`, and its table was put together from their outputs.
It also showed four faults of the tool itself. Such a run holds 1,200 cores, so a fault of the tool is dear.

| What that run showed | What the tool does now | What was not chosen |
|---|---|---|
| Machines passed the test of stolen time, and then lost up to 48%. The test kept all processors busy, and the time is stolen when an idle one wakes. | Each core naps for a millisecond at a time, and roles go to the machines that wake soonest. | A fixed threshold, since a busy day would leave no machines. The report gives the figures of slow ones too. |
| Three brokers with consecutive numbers were slow together, and held the same lanes. | Each third of the brokers' machines is a rack, so the product's own placement spreads each trio. | Shuffling the brokers, which leaves some neighbours together. That close numbers share a host is still a guess. |
| Loads began up to 22 s late, the workers were stopped under one of them, and 22 lanes went unchecked. | Loads connect over a minute early and send from one agreed second. The check is a step of its own, and the job runs on through it. | A longer sleep before the check, which costs every run and still guesses. |
| Alerts and windows were timed across clocks that nobody had compared. | With `SET_CLOCKS=1`, each clock is set to one machine's before its servers start. Those of brokers and loads are then corrected every 5 s, by only as much as exceeds half of the quickest round trip. | Subtracting offsets afterwards. An alert does not say which machine sent its event, and a window's time is that of whichever broker led its lane. |

Each machine condenses its own records into histograms with steps of 2%, which add up where percentiles do not. The report names a cause for the last of a phase only where a node
that serves its lanes was harmed, or stands out from its role. That is a rule of thumb, and it goes by who owned and held each lane at the start.

## Rehearsals

The tool has run only in eleven network namespaces of one overloaded machine, with six workers on two hosts. So these runs say nothing of latency, and **no real clock has been set:** that is tested against a stand-in.

| Build and profile | `verify` | What it showed of the tool |
|---|---|---|
| New, `tuned`, with short phases | Passed | The load was started 10 s before its time, and sent nothing until 21 s after it. The report called that run whole. Loads now start before the floor, and a phase with under 95% of its rate is flagged. |
| New, `bridge` | Passed | The look-up of the lanes' brokers ran out of time beside the floor, so no broker was slowed. The report said so, and the look-up moved to `prepare`. |
| 0.6.0, `defaults`, on the same hosts | Passed | Relays started after the floor's load, so the floor lost scores, as it had in the runs before. A lead of 40 s, for 30, had not mended that. Relays now start in `prepare`. |
| New, `tuned`, with the whole default script | Passed | The run was whole, with all 389,701 scores. `measure` took 497 s, and the largest digest had 41 KB. The report of 498 copied digests took 4 s. |
| The same cluster, measured again at twice the rate | Passed | The floor lost 428 scores, and the report said so. A second `measure` starts its own relays, so give it a longer `LEAD` on slow machines. |

`experiments/full-density/run.sh` shares the tool's functions. It was adapted to them, and has not been run since.
