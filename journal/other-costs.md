# The costs that the benchmark cases leave out

`experiments/other-costs/run`, once at each size, at b54a16a. Three brokers and four workers in `replicated` mode were
pinned to 12 processors of a shared machine, with their data in memory. `verify` passed after the loads.

The small size is 100,000 vehicles, 200 MiB, 1,024 bins and 20,000 events/s. The large one is ten times each. A load
runs for 10 s, and 5 KB records go at a fifth of the rate. Processor time is the workers', compilers included.

| | Small | Large |
|---|--:|--:|
| First start, with the brokers | 9.1 s | 8.9 s |
| Start with state | 8.7 s | 8.8 s |
| Stop | 6.4 s | 6.5 s |
| `status` | 1.0 s | 1.1 s |
| `verify`, of about 1.2 and 13 million events on four lanes | 9.8 s | 65 s |
| Ordinary events: scores' p99, and processor time for each | 12.5 ms, 84 µs | 27 ms, 22 µs |
| Compressed input, from Kafka's producer | 24 ms, 55 µs | 164 ms, 20 µs |
| One record in 20 forwarded | 21 ms, 79 µs | 123 ms, 22 µs |
| 5 KB records | 7.8 ms, 228 µs | 37 ms, 60 µs |
| Ordinary events, in the first 10 s after a start with state | 252 ms, 187 µs | 688 ms, 37 µs |

At these rates the time goes to requests and to compiling, not to events. The worst tails are in the first seconds of
anything new. We take that to be the compiler, in the workers or in the load, but did not trace it.

`verify` is the slowest. Its profile is flat, with a fifth in the reference's hash map, and a throughput collector
with huge pages changed 7.8 s to 7.4 s. It has one thread for each lane, so more lanes are the way to a faster check.

## Idle

An idle cluster with default settings, about a minute after its start, in percent of one core for each process:

| Process | Its own threads | The compiler, still at work |
|---|--:|--:|
| Worker of two threads | 1.8 | 1.7 |
| Coordinator | 2.4 | 1.2 |
| Broker | 4 | 2.5 |

An event loop wakes 18 times a second, and the link's thread 20 times. Nothing polls, so nothing was changed.

## One core

One worker with all four lanes and 1 GiB, started on a single processor, for 10 s at each rate. The outputs were checked.

| Events/s | Scores' p50 | p99 | Max |
|--:|--:|--:|--:|
| 20,000 | 4.8 | 21 | 36 |
| 50,000 | 4.9 | 61 | 99 |
