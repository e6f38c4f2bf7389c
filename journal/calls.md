# Calls to outside services

## The problem

A team that tried to move a Flink job needed a geocoder. A call from a `map` got 258 requests for 129 alerts, the standbys held other answers, and the first killed worker stopped nine bins.
Their own pattern took two topics, a service and a 30-line operator. It answered all 226 alerts live, and timed all of them out in reprocessing, because its time-outs were in logical time and its answers were not.

## Where a call is made to count once

Only the last of these was built. The others were rejected by reasoning.

| Design | Why not |
|---|---|
| Treat a call as a cold cell, as for [a schema](schema-registry.md) | The result would keep its value's time. But the bin waits meanwhile, so one slow call holds up every other key of the bin, and soon of the lane. |
| The owner appends the answer to the bin's own lane | It saves the trips through an exchange. But cursors, strays, savepoints, splices and rollbacks would each need a new kind of record, and an exchange's lane has no time of its own to give it. |
| Copy requests to answers exactly once, as [an adopted sink](adopted-sinks.md) does | It needs no state. But after a loss the job would give results for abandoned requests, and a savepoint would lack its open calls. Each takeover would also fence a source. |
| **A stage keeps the open calls, and callers promise nothing** | Chosen. Requests go to an ordinary sink, and answers come from an ordinary source. |

The operator is [a library](operators-as-a-library.md), so no class on an event's path has changed, and moves, standbys, savepoints, `erase` and `verify` needed nothing. A job without calls starts no thread and has no topic for them.
Callers share the copiers' threads, their choice of a worker, and their log of progress with its compare-and-set. For callers that log is only a hint, so they have no fence, lease or scan.

Time-outs are the caller's, by the wall clock, and are logged like answers. That is what mends reprocessing.
The price is that a result has the time of its answer. Flink keeps the value's timestamp and holds the watermark back, which holds up every key's windows.

A result is emitted by a timer, a millisecond after its answer, and another timer removes the call. With one step, a result that a later operator rejects would have undone the removal too, and blocked its key for ever.

## A call that gets lost

A loss can take an answer, and a restore under another name has open calls but no requests. Somebody has to ask again.

| Option | Verdict |
|---|---|
| Send the request again after some logical time | In a history, or behind a backlog, every call would be repeated many times. |
| The same, but callers drop repeats that are too early | They would need to remember when they had answered what, and a call that was lost in a year's history could wait for another year. |
| Have callers notice losses by landmarks, as copiers do | It does nothing for a restore. |
| **Probe, and let the caller echo** | Chosen. The echo takes the answer's way, so if it finds the call open, no answer is before it. |

A probe has no value in it, and its interval triples. A caller echoes only the last probe before the present, so a history costs about ten small records for each call, and no repeated call.

## What it costs

`experiments/calls/run` calls a mock HTTP service that takes 10 ms, with 200 places. It has three stock brokers, two workers with standbys, the clients and the service on eight cores, and times the last 12 s of 24 in processes that have just started. Each row is three runs, and every result was checked.

| Calls a second | p50, ms | p99, ms | Writers, µs a call | Callers | The HTTP client |
|--:|--:|--:|--:|--:|--:|
| 500 | 99, 100, 178 | 305 to 369 | 900 to 940 | 145 to 157 | 495 to 535 |
| 5,000 | 299, 1,514, 1,531 | 2,378 to 3,934 | 81 to 92 | 17 to 19 | 228 to 239 |

Writers and callers took the same time in all at both rates, so their cost follows requests to Kafka, and not calls. No call was repeated.
At 5,000 a second all 200 places were taken, and the waits are presumably those of a backlog from the cold start.
A call takes five appends in a row (input, exchange, request, answer, exchange) before its output, and twice waits for a frontier. An ordinary sink on such a cluster had a p50 of 17 to 22 ms.

Bursts of 10,000 and 100,000 calls, on two overloaded cores, took the writers 504 and 218 µs a call, and the callers 102 and 49. So ten times the open calls cost less than ten times as much.
That service was starved, and went on with requests that had timed out. It had up to 1,169 at once, which shows that `inFlight` bounds the client, and not the work that a service fails to drop.

### Why 5,000 a second were slow

We suspected the operator, which has four cells and three timers for each call. `experiments/calls/cost` runs it alone in a `BinRunner`, with cells on the heap. These are the thread's µs for a call in one run, and each call allocates about 7 kB.

| Open calls | 100 | 1,000 | 10,000 | 100,000 |
|---|--:|--:|--:|--:|
| Over 1,000 keys | 7.0 | 7.7 | 9.5 | 10.5 |
| Of one key | 4.7 | 5.9 | 8.7 | 11.3 |

That is a twentieth of a core at 5,000 a second, so the guess was wrong. A profile of the writers had no peak either. The next runs left HTTP out: the client only waits for 10 ms.
They had one broker, two workers with standbys and 100 places, on four cores of a machine whose load was two to three times its cores. Each row is one run, of which the second half is timed.

| Calls a second | p50, ms | p99, ms | Writers, µs a call | Callers | p50 in each tenth of the run, ms |
|--:|--:|--:|--:|--:|---|
| 500, for 50 s | 54 | 88 | 1,315 | 230 | 308, 165, 153, 112, 71, 56, 60, 53, 53, 50 |
| 5,000, for 70 s | 64 | 114 | 132 | 23 | 10,794, 10,691, 5,626, 2,519, 113, 75, 65, 57, 60, 64 |

So the seconds are a backlog from the start, which took half a minute to end. After that, ten times the calls wait a fifth longer and take the same processor time. Nothing was changed.

**A warm job with HTTP at 5,000 a second has still not been timed.** On those four cores, one run with 100 places did not finish within a minute of its input's end.
Another with 400 gave each of 700,000 calls its one result, but never caught up in its 140 s. Its p50 rose to 60 s in the third tenth, and was 18 s in the last. A call took the writers 54 µs, the callers 9 and the client 87.
Three runs without HTTP and at a load of four to eight times the cores were far worse too: a p50 of 3.3 s at 5,000 a second, one that never finished, and one at 500 a second whose output came a minute late.
The second's workers logged stalls at ordinary places, as starved threads do. The others' logs were not kept.

## Checks

- `experiments/calls/faults` takes a job through a service that refuses and then hangs, an eviction, a kill, an upgrade, a resize, a final savepoint and a restore. Each of 27,811 values had one result, in its key's order. The service gave 25,173 answers for the 25,151 that counted.
- By hand, an upgrade added a call and another removed it. A savepoint with open calls was restored under another name beside the job, which made 83 calls again after their probes.
- The seeds of the run with everything from 1,010,000,000 on have a service that never gives an answer twice. Its own book, and not the engine's reference, says which results are right. The first 56 passed, and the second of them finds both planted faults.
  Of twelve from 1,760,000,000 on, which add slow brokers and surges, eleven passed. In 1760000009 a resize never took over, with a worker 65 s behind. That seed fails in the same way with the service left out. Its log [is too slow for the time that it is given](bugs/seed-1760000009.md).
- `chaos --job calls` compares the questions with the replies and with the service's own book, since `verify` takes the answers as input. It kept every promise through twelve faults, one at a time, with 37,536 calls. A first run had failed that check's own comparison of ids, which read a map twice while it grew.
  Its table of waits is too low for this job, because output with a new logical time does not show that a backlog of calls has ended.

## What is left

- Callers are as many as the exchange lanes that the job began with, which is one for up to 15 lanes. A resize adds none.
- Back pressure stops at the log. Behind a slow service, requests and open calls grow on disk, and nothing drops a call for its age.
- Results wait for a job's whole history, and a second time for a bridge's lateness.
- The simulator has no run with both erasures and calls. The [check from outside](outside-check-0.7.0.md) has.
