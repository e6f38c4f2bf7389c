# Four small cures for late output

Traces of 0.6.0 suggested four changes of a few lines each. Three are kept.

Each was timed by itself against 0.6.0, three times, with every output checked. Old and new ran at the same time, each on eight cores of a 32-core machine that ran nothing else, and changed cores from run to run.
Each figure in a list is one run, in ms.

## An exchange's timers, and a larger first burst

While senders close their windows, an exchange's frontier stands still. A `TimersDue` record lets the exchange's own timers fire meanwhile. The leader sent at most one in a second *of the frontier's time*.
Late windows stop the frontier many times a second and used that up, and a frontier that stands never earns another. The fleets' windows then waited for the whole closing.

Separately, `BurstWindow` starts each burst at 32 KiB, which is meant for hundreds of writers. We tried 256 KiB for clusters of fewer than 16.

The runs are `bench T4 --rate 50000 --vehicles 200000 --state 200m --worker-memory 1g --seconds 30 --extra-warm-up 12`, with three closings each. They nearly filled their cores, so only large differences count.

| | Fleets' windows, p99 | Vehicles' windows, p50 | Their p99 | Scores, p99 | Appends a second |
|---|---|---|---|---|---|
| 0.6.0 | 930, 1,245, 279 | 410, 216, 161 | 1,212, 946, 545 | 126, 230, 51 | 1,471, 1,861, 2,278 |
| **No ration, and no wait** | **614, 422, 254** | 322, 244, 146 | 1,130, 979, 406 | 114, 112, 68 | 1,395, 2,091, 2,178 |
| No ration, but only once the frontier has stood for 25 ms | 602, 909, 143 | 385, 213, 152 | 1,311, 1,122, 313 | 144, 188, 56 | 1,320, 1,983, 2,200 |
| A first burst of 256 KiB | 1,343, 1,606, 803 | 207, 139, 133 | 1,147, 926, 475 | 161, 127, 65 | 1,469, 2,071, 2,131 |

**The ration is gone.** Both variants beat it in every run, and the runs cannot tell them apart. We kept the one with less code. It sends at most one record for each step of the frontier, and the count of appends shows no cost. That was not measured with hundreds of writers.

**The larger first burst is not kept.** It cut the typical vehicle's window by a third, but their p99 by only 2 to 13%. The scores' p99 rose in two runs of three, and that is the figure that matters most.
An earlier trial, together with the change above, had shown the same trade: 204 → 154 for windows, and 22 → 25 for scores. The code is `experiments/first-burst/first-burst.patch`, for d8dcfb2d.

## A broker that turns slow in a closing

`BurstWindow` learned a broker's usual trip only between bursts. It took a broker that had just turned slow for a queue, and sent 4 KiB a trip for the rest of the closing. It now relearns the trip whenever it is at that least size.

These runs have 40,000 events/s from 250,000 vehicles. One broker of three runs for a tenth of the time, for 30 s, from a second before a closing.

| | The longest wait of a vehicle's window | Scores, p50 | p99 | The input's own append, p99 |
|---|---|---|---|---|
| 0.6.0 | 3,405, 12,062, 10,267 | 301, 284, 280 | 1,191, 871, 1,326 | 939, 743, 1,049 |
| **Relearning** | **3,835, 2,404, 3,184** | 300, 282, 277 | 1,577, 779, 714 | 1,434, 609, 569 |

It has a price, which only a model shows. Where so many writers share a link that even their least windows make a queue, that queue is taken for usual, and the window grows to between 8 and 16 KiB.
In `BurstWindowTest`'s model a trip of 30 ms then becomes about 65, and stays there. Shorter queues are handled exactly as before. We accept that, since [windows now stay with their lane](windows-sinks.md), where a few dozen writers share a trio and not 400.
Relearning only trips of over 50 ms would avoid it, but would leave a megabyte waiting for 7 s on a broker of 30 ms.

## No leader goes to a broker that was slow a moment ago

With 400 workers, one trio's leaders were moved four times in 30 s, each time to a broker that was no better. A broker now succeeds no leader for 35 s after it last trailed. If no other is left, the slow one keeps the lead until then.

The runs are `bench G3-turns --seconds 5 --state 100m --worker-memory 1g --extra-warm-up 8`, in which two brokers of three are slow by turns.

| | Times that leaders moved | Scores, p50 | p99 |
|---|---|---|---|
| 0.6.0 | 4, 3, 4 | 198, 175, 163 | 930, 713, 696 |
| **With the rule** | **2, 3, 2** | 177, 157, 156 | 1,020, 1,004, 606 |

The gain is small, and the p99 shows none: it was worse in two runs. Appends wait for a slow follower nearly as long as for a slow leader. We keep the rule for its fewer elections and its better median.
