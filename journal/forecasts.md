# Forecasts and pins

## The problem

[The controller](controller.md) acts once a worker is hot. If its standbys are as hot, bins have to be copied first, and output is late for that long. Yet such peaks come at the same time each day.
It could also not be left on, since it moved bins that operators had placed, and said nothing of its reasons.

## Forecasts

Once a minute, `DayShape` adds each bin's load to the mean of that quarter of an hour. Each day counts as much as all before it. That takes 25 MB for 131,072 bins.
`Forecast` takes each bin's highest figure in the next four quarters. A writer whose bins would then ask for over 80% sheds down to 60%, to writers that stay under 70% now and then. The planner places them by the expected loads, at the pace of any rebalance.

`SimulatedDayTest` has 400 workers as queues. Four times a day, three whole lanes get three times their load for an hour. A day is 48 minutes, but a copy still takes 20 s.

| | Seconds in which a worker was over 50 ms behind | Bins moved |
|---|--:|--:|
| First day, without the autopilot | 28,610 | 0 |
| The day after that, with it | 0 | 4,414, all ahead of time, and none back |
| First day, with the autopilot | 6,723 | 4,929 |
| The day after that | 0 | 1,462 |

The last row does not show what the forecast gains by itself, since the first day's moves had spread the rushing lanes already. The second does. No forecast has run with processes.
In the whole runs from seed 1,850,000,000 on, surges come every 7.2 s, and the leader's day is as long. The first 60 passed, and 32 of them made 70 such plans in all. With days of 15 to 45 s and the usual surges, the three seeds that we tried made none.

| Other design | Why not |
|---|---|
| Place only standbys ahead, and hand over when the load comes | A standby computes every event, so its taker needs the same room either way. The surge would still have to be seen, which [costs 100 ms or more](early-reports.md). Not built. |
| Take each quarter's peak, and not its mean | One surge of a minute would move bins on the next day. |
| Keep the shape in the store | It needs a format and its upkeep. For now a new leader reacts only, for a day. |

## Standbys at 80% load

**This is missed.** A standby runs the same job code as its owner, so a thread whose own bins take 80% would need up to 80% more. No schedule gives that.
It takes either a thread for standbys, or standbys that apply their owner's changes and compute nothing, which could no longer be compared with it. Neither was tried.
The number of workers wanted therefore counts the standbys' time, and keeps both together under 80%.

## Pins

A pin names a worker, and holds only while the bin is there. A pin without a worker was the first idea, but after a failure it would have kept bins on whoever took them over.
`move` pins its bins as its steps end, with no record of its own. An operator's `rebalance` still moves pinned bins, as it did in 0.6.0.

## Limits

A bin is named as the limit if its writer has been busy for ten seconds, and it alone asks for over 80% of the thread. Its key is named if that has over half of it.
A lane is named if it has twice the load of the others, and all its owners have been behind for ten seconds while at least half of all writers have not. They must also be four or more, or have time to spare. That has run only in the model.

In one run with processes on crowded cores, the owner of such a key was first demoted for twice its standbys' cost, and was reinstated within half a minute.
