# 400 writers on one machine

## The question

Do 400 writers keep to 330 requests a second each, with a leader under one core and no healthy worker evicted? We expected 32 cores to carry them at 100 events a second each. **That guess was wrong.**

## The run

`experiments/many-writers/run` ran once at 3addfe6f, with seed 696362, a stalled store and a rack's loss. It had twenty workers of twenty threads, with 144 MiB for each thread, 100 lanes, 131,000 bins, nine brokers and SeaweedFS.
The machine was otherwise quiet, and the run took 44 GB. Its cores were 1 to 3% idle whenever we looked, with a load average of 190 to 270.

Requests are for one writer and one second, and include the load's. They were counted for 15 s of each phase.

| Phase | Appends | Fetches | Replicas' fetches | Leader's cores | Workers' | Brokers' | Scores' p50, ms | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Warm-up | 6 | 29 | 1 | 1.05 | 23.9 | 6.0 | 909 | 55,050 |
| Steady | 22 | 81 | 3 | 1.71 | 20.5 | 7.6 | 258 | 1,753 |
| 15,019 bins moved, in 35 s | 21 | 75 | 3 | 1.43 | 20.7 | 7.7 | 240 | 610 |
| 5% killed, taken over in 11 s | 15 | 58 | 2 | 1.25 | 22.7 | 6.6 | 369 | 6,062 |
| The store paused for 15 s | 25 | 89 | 3 | 1.38 | 20.1 | 8.4 | 200 | 578 |
| After that | 29 | 97 | 4 | 1.32 | 19.3 | 9.2 | 169 | 393 |
| A rack lost, taken over in 60 s | 6 | 31 | 1 | 1.37 | 23.4 | 5.0 | 451 | 33,292 |

**Every output of 10,846,721 inputs was right** by `verify`, and no heap ran out. Of 20,374 handoffs, 429 fell back.

**The limit on requests is not shown.** Starved writers miss their beat, so the counts are too low. They were still rising as the code warmed.

**47 healthy writers were evicted,** two at the start and 45 together about half a minute into the load. Those that we read had been unheard for over 9 s. In the one worker's log that we read, threads were held up and links closed when that silence began.
We take cold code on full cores to be the cause, but have not shown it. No healthy writer was evicted later, and nobody was demoted.

**The leader misses its one core.** During the rack's loss its own thread took 0.39 cores, its collector 0.46 and its links 0.19. Its steady cost was not split.

## Where the cores went

As the steady phase began, writers' threads took 14 cores, all processes' ZGC 3.7 and the compilers 1.6. In 714 samples of one worker no method had over 2.4%.
Events had 7%, polling Kafka 16%, `Worker.tend` 18% and `LoadMeter.report` 9%, and these shares may overlap. So the cost is that of waking up, and not of the events.

## What to try

1,000 writers were not run. Next, give 400 a warm-up of some minutes, more `--memory`, and a beat of 40 ms, and count requests for each beat. The count at 10 ms needs more cores than these.
