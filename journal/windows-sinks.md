# Where windows' sinks belong

## The problem

Release 0.6.0 put the sinks of windows on the trios that hold the exchanges, so that a closing's burst would stay away from the scores.
[With 400 workers](where-the-time-goes.md) that put 373 MB on 15 brokers every ten seconds. Alerts share those brokers, and ran over a second behind in each closing.
A takeover must fence and read all of a lane's sinks, so it also waited for a trio that did not hold its lane.

## The options

| Place | For it | Against it |
|---|---|---|
| With the exchanges | Scores never queue behind windows. | A quarter of the brokers take the whole closing, beside every alert. |
| On the lane's own trio | Three times as many brokers share a closing, and a lane needs no other trio. | Scores share a link and a broker with the burst. |
| On trios of their own | Neither scores nor alerts meet the burst. | It takes more brokers, and a takeover still needs a second trio, or must start that sink late. |

The scores' p99 was to decide.

## The measurement

`experiments/windows-sinks/run RELEASE FOLDER 3` runs the job and load of [W1](rough-weather.md) on the engine of 0.6.0, and moves the vehicles' windows from place to place while it runs.
Two trios hold the six lanes, and one the exchanges. The third option gets a fourth trio for nothing, which favours it. A closing had 519,000 windows.
Each turn lasts 15 s and has two closings. The three turns of a round have the same weather, and their order rotates. In every other round, `tc` holds each broker's port to 500 Mbit/s each way, since loopback hides what a burst does to a link.

This is one cluster on a 32-core machine that ran nothing else, with files in memory. Each figure is one turn's p99 in ms.

| Link | Place | Scores | Alerts | Vehicles' windows | Fleets' windows |
|---|---|---|---|---|---|
| Loopback | Exchanges | 54, 76, 58 | 92, 137, 102 | 479, 446, 418 | 442, 487, 172 |
| | **Lane** | 61, 73, 59 | 121, 125, 100 | 565, 520, 406 | 453, 322, 393 |
| | Own | 69, 93, 61 | 113, 154, 90 | 1,368, 627, 410 | 418, 410, 344 |
| 500 Mbit/s | Exchanges | 79, 50, 73 | 150, 101, 111 | 1,573, 1,278, 1,384 | 1,688, 1,343, 1,466 |
| | **Lane** | 67, 57, 77 | 100, 75, 96 | 639, 498, 639 | 885, 766, 766 |
| | Own | 59, 52, 76 | 94, 73, 101 | 815, 815, 733 | 811, 836, 766 |

All 46.7 million scores came, but the run's time ended before its outputs had been compared.

## The decision

**Windows stay with their lane.** The scores could not tell the places apart: their mean p99 was 65, 66 and 68 ms, and the weather moved it far more.
On loopback nothing else differs either. With a limited link, windows took 42% of their former time, and alerts' p99 fell by a quarter. Trios of their own were no better, though they had a third more brokers.

We had expected the scores to pay for it. `BurstWindow` keeps a burst's queue to about one more trip, which is probably why they did not.
The weather may hide a cost of a few milliseconds that calm machines would show. Clusters of up to five brokers have always had this placement.

An existing job keeps its placement until `place-partitions` is given. `experiments/windows-sinks/with-exchanges.patch` brings the former rule back, at 2223791b.
