# Power cuts and partitions between hosts

**Problem.** `chaos` kills processes, and a killed process keeps its page cache. So none of its faults can show whether
an acknowledged record was on disk, and its partitions are made by proxies that close or hold connections, which a real
network does not do.

The clients in every run are `chaos watch`, on a host that is spared: Kafka's own producer at 4,000 events/s, its
`read_committed` consumer on every sink, and an operator who moves bins all the time. The ten other hosts are three
brokers, SeaweedFS, two coordinators and four workers. Each result is one run.

## On eleven virtual machines

Brokers, store and client had two cores, the others one. Settings were the defaults (`synced`), apart from 10 s windows
and `expected-workers`. The store's directory was synchronous, and its buckets had `fs.configure -fsync`. In 130 s:

| At | Fault | Longest wait for a score |
|---|---|---|
| 16, 46, 76 s | The power of all ten cut within 0.7 s, unsynced writes dropped | 68 s |
| 104 s | A broker's clock 3 s back, and forward again after 6 s; a worker unheard by the coordinators | under 1 s |
| 113 s | A broker, the leader and a worker parted from the rest for 6 s | 8.0 s |
| 121, 127 s | A worker paused for 5 s; another destroyed | 12.6 s |

**Every promise was kept:** 564,625 inputs acknowledged and none in doubt, 647,972 outputs equal to the reference both
in the sinks and as the live consumer got them, 15,299 tenures and 9,157 handoffs.

Bins were placed again 12 to 13 s after each cut. The 68 s means that some events waited through more than one cut, so
17 s was not enough for the cold one-core workers to catch up everywhere. Why is not known. After two of the restarts
one worker was evicted because its log had stalled. The destroyed worker was evicted only after 9 s, because the
partition just before had stretched the time-out ([scaling](scaling.md)).

## On one machine

These came first, with `experiments/power-cut`, on 32 cores that were busy with other work (load average 80 to 150).
Each host has a network namespace and an ext4 file system on a loop device. A cut stops every process, shuts each file
system down without flushing its journal, kills the processes and mounts the disks again. Each run took three minutes.

| Faults | Log | Store | Result |
|---|---|---|---|
| 3 cuts of all ten hosts | `synced` (the default) | synchronous | Every promise kept: 808,453 inputs acknowledged, 926,478 outputs equal, 8,690 handoffs. Scores waited 29, 28 and 36 s, most of it for the brokers to start. |
| The same | `replicated` | synchronous | Acknowledged records lost. Kafka came back with logs that ended before what the consumer had read. |
| The same | `synced` | as SeaweedFS comes | The store lost even its bucket. Output stopped, and status named the cause on every worker. The outputs were not checked. |
| 6 partitions (3 of them one-way), a pause, a destroyed worker | `synced` | synchronous | Every promise kept: 764,445 inputs acknowledged, 857,936 outputs equal, 14,492 handoffs. |

The second row is the control: the rig does drop unsynced writes, and `replicated` is only for brokers whose power
cannot fail together. The third shows that the store is part of the promise. Its data directory was made synchronous
with `chattr +S`, which covers the filer's metadata as well as the volumes.

| Fault, for 8 s | Longest wait for a score |
|---|---|
| A worker cut off | 4.4 s |
| A worker not heard by the coordinators | 1.6 s |
| A worker that does not hear the brokers | 5.3 s |
| A broker, a coordinator and two workers parted from the rest | 13.8 s |
| A coordinator that hears nobody | 1.1 s |
| The store cut off | 1.2 s |
| A broker and a worker paused | 9.8 s |
| A worker destroyed | 3.3 s |

Waits of 1 to 1.8 s also came between faults, so the small figures are the busy machine's. The two long ones probably include the
stock producer's wait for a silent broker.

## What it found

- **A new leader evicted healthy workers.** The paused broker cost the leader its term. Its successor saw two workers
  whose logs had stalled and one whose log had recovered, and evicted the two within 0.2 s. The rule "not while my own
  log has lately stalled" had no past to go by in a new term. A term now starts as if after a stall. Results were never
  at risk, but with 400 workers this would have been hundreds of needless takeovers.
- **After each restart one worker was evicted for 1.5 s of silence.** The guess was a blocking call while it loaded its
  bins. Workers now log their event loop's stack when a turn takes 400 ms. The stacks were in unrelated places, none of
  them blocking, which points to the overloaded machine. That is not proven.
- **The checker ended with an exception** on the truncated log, where it should have named the broken promise. It now
  catches it; the control was not run again.

A first partition run also kept every promise, but is not counted: the whole machine froze for two minutes in it, and
half of the faults fell after the load had ended.
