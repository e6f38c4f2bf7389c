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
