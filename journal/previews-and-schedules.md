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
