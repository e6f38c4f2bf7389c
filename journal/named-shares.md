# One scheduler with named shares

## The problem

Six classes decided who got a writer's thread, and none knew of the others.

| Class | Decided | Now |
|---|---|---|
| `BulkScheduler` | Timers, later stages, scans and replays took equal turns within 1 ms. | Each is a `Share`, and they are served in order. |
| `SpareTime` | Standbys got idle cycles, and a tenth of the others. | They are the last share. Every share has that tenth. |
| `FollowerPace` | A follower replayed at four times the lane's speed. | There is no pace. A follower gets what the others leave of 0.25 ms. |
| `Stride` | In a backlog each lane took 24 slices in a row, within 30 ms. | A cycle has 24 rounds, within the one limit of 50 ms. |
| `Rota` | Each cursor had three seats, so that slow code took turns. | The order of the shares and of their tasks does that. |
| `Allowance` | Each cursor counted its items. | The thread has one `Quantum`. Its arithmetic is unchanged. |

With equal turns, a closing shared its millisecond with every follower, and an alert waited its turn among them.

## Options

| Option | Verdict |
|---|---|
| Weighted fair queueing, as in Linux | Not built. Events should beat timers nine to one, and timers should beat standbys so too, yet standbys need a tenth beside events. No set of weights gives all three. |
| A ceiling for followers, in place of their pace | Not built. A follower whose bins need more than the ceiling would never catch up. |
| A fixed order, and a least part for each share | Chosen. |

## A turn was too long for costly events

`DemotionTest` failed at first, with a wait of 101 ms where it allows 100. Its events take 1 ms each, so a new standby's turn of 64 items held the thread for 50 ms. The old turn of 32 items had held it for 32.
We first sized each turn by the last one. That failed too, because cheap turns come just before a catch-up. A turn now reads the clock after its first, second, fourth item and so on, and ends with its share's slice.

## P1

Old and new took turns on a 32-core machine that ran nothing else, with new seeds. Figures are p99 in ms. Every run that ended had right output.

| | Six classes (363d24f1) | One scheduler (e68e1655) |
|---|---|---|
| Seconds that the cores waited for the host | 54, 3, 6 | 57, 8, 1 |
| Scores, steady | 77.8, 21.2, 23.3 | none, 21.5, 21.4 |
| Scores in the move alone | 76.3, 26.8, 32.6 | none, 34.6, 25.5 |
| Alerts | 125, 53, 65 | none, 59, 54 |
| Vehicles' windows | 2,245, 803, 1,221 | none, 807, 934 |
| Fleets' windows | 3,998, 1,196, 1,753 | none, 1,163, 1,147 |
| The drain, s | 10.2, 9.3, 6.8 | none, 5.5, 8.8 |

The first run of the new build was stopped after 300 s, and left no output. We do not know why. The old build had needed 229 s on that busy host, where quiet runs take 180.
The other runs show neither a gain nor a loss. A backlog was not timed.
