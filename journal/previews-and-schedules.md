# Plans that can be trusted

## A drain that went to one worker

**Problem.** One drain put 202 of 214 bins on one worker, and a preview had 4 steps where the plan that ran had 7.

We first suspected the planner's runs of light bins. Forty dry runs a second apart showed otherwise, on an even cluster of four workers with 5,000 events/s and windows of 10 s:
a worker's estimated load swung between 3% and 52%. Writers sent figures every three seconds, but only for the last of them. So a closing was in some writers' figures
and not in others', and an exchange's bins then outweighed everything.

Writers now count every second. The leader averages a source's bins over 8 s, an exchange's over two minutes, and costs over 20 s. The planner did not change for this.

| Of 40 dry runs | Most bins to one worker, of 288: least, median, most | With 200 or more | Rebalances that were not empty |
|---|---|--:|--:|
| 0.2.0 | 103, 191, 288 | 17 | 40 |
| 8bc3896 | 99, 103, 115 | 0 | 5 |

A new leader starts with no history, so its first rebalances are still rough. Its drains [fill in what it lacks](bugs/K2-47.md).

## Standbys first

A standby takes bins until it is 10% above its share, which is as far as a second plan would leave it alone. A first version made second plans that were not
empty, since a promotion could help a pair of workers that the ordinary passes never try. Standbys now decide how a cluster is evened out, but not whether.

## Previews, copying ahead and schedules (reasoning, with tests)

| Choice | Why |
|---|---|
| Previews live in the leader's memory | In the ledger, each look at the dashboard would store thousands of steps. A change of leader costs one more preview. |
| Any applied plan ends all previews | None of them counted on it. Comparing loads would refuse at random, or too rarely. |
| Copying begins a minute before the slowest pace would have to | A follower computes, so copying hours ahead costs CPU for hours. The time follows from the plan alone, so a new leader agrees. |
| A schedule is not a plan | Yesterday's steps are of no use. Each day's plan is made ten minutes ahead. |
| The day's plan is also the mark that the day is done | With two records, a leader that died between them would skip or repeat a day. |

On a local cluster, a daily plan kept its copies through a change of leader, and its three handoffs were cut 45 to 58 ms after their time. Every output was right.

The simulator's check of schedules at first also ran where the cluster's ledger loses records. There a day is rightly planned again.

## The thresholds in 0.5.0

A plan with a start time copies ahead, so that only the handoffs are left by then. It begins a minute before the slowest pace would have to. A step of any
rebalance is rolled back if its destination has meanwhile got its share in another way. In a job with a bridge, a handoff can wait for seconds while
the bridge's time rests. A step of `move --at` is rolled back if such an earlier move of its bins has not ended 0.1 s before its time.

A dry run shows how busy each worker would be, and warns above 75%. Above 90% a worker cannot keep up, and the dry run says that steps would wait for capacity. It also prints an id such as `p1-2`,
with which `plan apply` starts that very plan, at its `--start` time unless you give another. That is refused after ten minutes, and once the workers, the leader or the bins' owners have
changed, or another plan has been applied.

Plans live in the ledger, so they outlast a leader. At most 32 may be waiting to start, or for their `--at` time. A `move` is refused if it names bins that its
destination has now, and that another plan is to take away first. Of those that are over, the last
256 are listed, or fewer if they have over 10,000 steps.

A plan evens out CPU and state. It first hands bins to their standbys, as far as that leaves the workers even, and copies only the rest. It gives less to a worker that is slow or has a small disk. It fills no disk beyond 70%
of what the worker's files and the free space add up to, and a drain or move that would have to is refused. Workers on one
file system each count its free space as their own. A takeover does not look at disks.
A new leader has few figures of load, so for its first two minutes a drain counts each bin partly as an average one of its stage.

A worker that comes back from a restart or an eviction with under half of its share is given the rest after 15 s, by a
plan like any other. Each further return within 20 minutes makes that wait four times as long, up to 16 minutes. It is not given any once you have moved bins off it. Drain a
worker to keep it empty. A new worker waits for `rebalance` or the autopilot.

Each day's plan is made ten minutes before its time, copies ahead, and hands over at that time. It is listed as `daily`, also if it had nothing to
move, and cancelling it skips that day. The zone defaults to that of the machine on which you give the command. When the clocks skip the time, it comes
that much later, and when they repeat it, the first counts. A time that passes while no coordinator leads is made up within the hour, and otherwise left out.
There may be 24 schedules.
