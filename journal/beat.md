# Sending on a beat

## The problem

With 400 workers the brokers served 590 requests a second for each. A sender asked again as soon as it had been answered, so [requests grew until the brokers were slow](requests.md).

## The design

The leader picks a beat of 1, 2, 5, 10 or 20 ms by the number of writers. A beat of 1 ms leaves fetches and appends as they were.

- **Only fetches are paced.** All output follows from a fetch, so an append merely waits until the fetched input is used up, for half a beat at most.
  We did not also allow one append for each beat: one that missed its turn would take the next one's, and stay a beat late for good.
- **Late windows go every ten beats, and frontier reports every two,** by the wall clock. Reports are binary for a leader that says it reads them. That was not timed.
- **Each broker has a `BurstWindow`.** Three equal brokers cannot show a gain from that.

## Relays

`experiments/beat/Relays.java` ran 40 bare relays on ten lanes, with 200,000 events a second and a beat of 10 ms. Three brokers shared their 32 quiet cores. Each cell has two runs of only three seconds, and counts are for a second.

| Relays | Appends | Fetches | Replicas' fetches | Brokers' cores | Relays' cores | Wake-ups | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| With no beat | 14,376; 14,283 | 14,046; 13,958 | 15,766; 18,011 | 10.9; 11.8 | 1.93; 1.99 | 26,872; 27,061 | 7.9; 8.0 | 13.4; 14.0 |
| Each on its own beat | 5,058; 5,045 | 4,653; 4,646 | 11,956; 11,744 | 7.2; 7.7 | 0.91; 0.93 | 13,398; 13,329 | 12.7; 12.9 | 20.2; 20.4 |
| **On a common beat** | 5,044; 5,038 | 4,646; 4,641 | 9,106; 8,860 | 6.0; 6.0 | 0.89; 0.89 | 12,886; 12,813 | 13.3; 13.4 | 20.1; 20.7 |
| One log for four threads | 2,013; 2,016 | 1,614; 1,616 | 7,233; 7,116 | 4.2; 4.5 | 0.48; 0.51 | 8,590; 8,594 | 12.4; 12.6 | 19.6; 20.1 |

A relay's own requests fell from 670 a second to 200, and the brokers' CPU by nearly half, for 7 ms at p99. With replicas, producer and consumer, that is still 465 for each relay, against an aim of 330.
Replicas' fetches should grow with the brokers and not with the writers, but only a run of 400 can show whether that is enough.

**The rival won on every count,** by another 28% of the brokers' CPU, with no more latency. It is not built, because it saves nothing where a worker has one thread, as each of the fleet's 400 has.
A real one would save less, since each thread is fenced by its own producer id, and a request holds one batch for a partition. It is the next step for few, large workers.

**A consumer must not keep the workers' beat.** At first ours did. It just missed each append, and with a beat of 20 ms the median was 42 ms, against 26 to 29 with relays on beats of their own.

**Our first run of the fleet job saved nothing.** Forty writers made 17,000 to 27,000 requests a second before, and 18,000 to 29,000 after, on a host that was short of CPU. That job had eight lanes for each exchange, whose readers we had left off the beat.
They are on it now, and that run was not repeated.

## Exchange lanes

The default is still an eighth of the lanes. Two would suit the fleet job, and by our estimate save 25 to 30 requests a second for each writer. But a job that keys every event again would then do all later work on eight threads,
and a graph does not tell how much a filter drops. On the common grid, a writer's late windows take one request for each broker, however many lanes that leads.

## Compression

`experiments/beat/Codecs.java` ran once over the fleet's scores. The brokers' cost of checking such batches was not measured. It stays off, since requests were the limit, and not bytes.

| Codec | Size of 50 records | ns a record | Size of 500 | ns a record |
|---|--:|--:|--:|--:|
| snappy | 60% | 132 | 57% | 125 |
| lz4 | 59% | 1,182 | 55% | 264 |
| zstd | 44% | 644 | 41% | 374 |

## The defaults in a small cluster

These are ten seconds of each case with 200 MiB of state, on 32 cores. `experiments/beat/Waits.java` splits the waits of five of those seconds by the brokers' stamps. Cells are p50/p99 in ms.

| Case | From an event's stamp to its frontier's | To its score's | Scores in all | Alerts' p99 |
|---|--:|--:|--:|--:|
| L3, before | 12/20; 11/29 | 15/26; 14/37 | 19.2/50.9; 17.8/37.1 | 63; 57 |
| L3 | 10/19; 10/18; 10/18 | 13/25; 13/22; 13/24 | 18.0/38.1; 17.4/42.0; 17.0/37.1 | 57; 70; 49 |
| L3-bridge | To its copy, 4/10 | From the copy's time, 5/13 | 11.0/26.9 | 46 |
| L2 | | 6/14 | 15.6/31.0 | 54 |
| L1, whose check was cut short | | 2/9 | 6.1/16.1 | 33 |

*Before* has reports on no grid, a frontier at most every 5 ms, and one `BurstWindow`. Its third run lost 200 s to the host, and had a p99 of 111 ms. The leader now announces a frontier as soon as a round of reports is in.
Together these gained 1 to 2 ms at the median, and nothing certain at p99. In the simulator the grid alone gained nothing, and the prompt announcement 1 ms.

**L3 misses its 30 ms.** The frontier is 10 ms of its median. Reports every 2 ms gained another 3 ms at p99 in the simulator, for a fifth more frontiers, and were not tried on brokers.
Its p99.9 is 90 ms against L1's 21. We take that to be the closing, which events cannot pass in a lane that waits, but have not traced it.
