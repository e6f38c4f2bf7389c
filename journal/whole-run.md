# One simulated run with everything

Most bugs that outside tests found in 0.5.0 lay where two features meet. The simulator ran losses only on a counting job without faults, and resizes only without tables, skips or losses.
[`WholeRun`](../docs/internals/simulation.md#the-run-that-has-everything) draws them together.

## The reference

| Option | Verdict |
|---|---|
| `OutputEqualsReference`, which follows the lanes | It was not tried. It reads the engine's own copies, table log and rejections, so it would agree with a mistake in any of them, and it cannot follow a log that goes back. |
| `testkit.Reference` over the producers' records | It was not tried. It shares the operators' code and the rules of time with the engine. |
| A model of the one job, written from the manual | It was chosen. It is under 150 lines, and it found whole-1, on which all lanes and replays agree. |

The price is that every time must follow from the input. So no two events share a millisecond, the input's brokers have right clocks, and no fault strikes while an upgrade is being announced.
Keeping the state is left out, since it does not promise the output of the surviving input.

The seeds begin at 1,000,000,000, so that no earlier seed draws anything else. A run takes 2 to 20 s on a busy machine, which is too long to add to the usual seeds.

## Planted faults

| Rule removed | First seed to fail, less 1,000,000,000 |
|---|---|
| A savepoint has the shared tables of its own time. | 0 |
| A bridged record counts by its own timestamp. | 0 |
| A restored bridge leaves out what the savepoint covers. | 0 |
| A compacted sink's keys get their former values after a loss. | 2 |
| After a rollback, an exchange passes over earlier records. | 2 |
| After a rollback, output that differs is sent again. | 2 |
| A former layout stays while the job may go back to it. | 4 |
| What a total covers is dropped. | None within 150 s on one thread |

## What it found

It found [whole-1](bugs/whole-1.md), [whole-2](bugs/whole-2.md) and [whole-3](bugs/whole-3.md), and it met leads-13.
Their triggers were then taken out of the draw, so that they hide no new bug. Each is an event of its own, which belongs in `Event.DRAWN` once its bug is fixed.
Seeds still draw the trigger of [whole-4](bugs/whole-4.md), which it found next.
