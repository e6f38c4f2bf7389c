# One budget for moves

**Problem.** Five things decided when a step might go on: `Pacer`, `CopySpacer`, `HandoffPace`, `CheckpointWaits` and the limits in `Mover`. Only the first looked at latency, and only at that of
first-stage events. Handoffs went at a fixed 3% of a stage a second, so emptying a stage's only worker took 33 s however little it held. All of them went on in the middle of a closing.

## The design

`MoveBudget` gives each copy and handoff a price in time, and `Paces` divides that by a share which follows every sink's p99. The wait for a newer checkpoint is still there, as a condition of the step (`LongReplay`).

| Question | Chosen | Against |
|---|---|---|
| What is a sink's usual latency? | The second highest of its last 20 calm readings. | A mean with a swing, as before. A window's sink has output in one second of ten, and a closing that straddles two reports gives a low and a high reading. |
| What if latency rises for good, since a worker has gained bins? | A reading at the slowest pace counts as calm, so two of them set a new level. Harm that goes away at the slowest pace never does (`MoveBudgetTest`). | Learning at 2% a second during moves, as before. That holds a move at the floor for most of a minute, and in the end learns real harm too. |
| When are closings? | Writers find them in the samples of their own output, which also say how long they last. | Reading them from the graph, which was our first plan. The fleet job gives its closing times by a function, and a job's own timers are in no graph. The price is that two closings must have passed. |
| How fast may handoffs go? | A whole stage in 5 s, and a quarter of that speed at first. | 4 s with 200 ms of credit. That handed over 22 of 248 bins in the first second, before any reading, where the old rule allowed 16. |

The 5 s follow from what a p99 is. If each bin pauses for P, and a stage moves in T, a share P / T of its events meets a pause. That is under 1% for pauses of up to 50 ms.

## Results

`bench M1 --workers 2 --rate 1000 --vehicles 1500 --state 2m --seconds 10 --linger 10ms` drains 576 bins to standbys. Old and new ran in turn on four overloaded cores, and every output was right. The new build has other work too.

| | Drain, s | Scores' p99, steady → in the move |
|---|---|---|
| Five pacers | 18.5, 18.9, 18.7 | 158 → 260, 221 → 272, 228 → 166 |
| The budget | 4.8, 6.3, 7.3 | 219 → 181, 150 → 194, 195 → 283 |

Those latencies mean little. P1, M1 and M2 have not been timed with the budget on a quiet machine. M3 is in [its own entry](moving-many-bins.md).

## What failed

- **The first version took 19.9 and 19.0 s for that drain.** Alerts come once or twice a second, so their p99 was a single record's latency, and chance kept the pace at its floor. A sink now gives a reading only for 20 records or more.
- **It also saw closings where there were none.** Two batches of a backlog passed for a closing with a period of under a second, which was never forgotten and took a third of the time.
- **It is still too timid where one step alone shows.** A step of 1,000 bins raises its second's p99, and going slowly does not help that. The pace then stays low until two readings at the floor have raised the bar.
