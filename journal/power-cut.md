# Power cuts and partitions between hosts

**Problem.** `chaos` kills processes, and a killed process keeps its page cache. So none of its faults can show whether
an acknowledged record was on disk, and its partitions are made by proxies that close or hold connections, which a real
network does not do.

**What was run, and what was not.** The plan was eleven virtual machines, but none could be had. The runs below are on
one machine (32 cores, busy with other work, load average 80 to 150), with `experiments/power-cut`. Each of ten hosts
has a network namespace and an ext4 file system on a loop device: three brokers, SeaweedFS, two coordinators and four
workers. A cut stops every process, shuts each file system down without flushing its journal, kills the processes and
mounts the disks again. That drops what was not synced. It does not model torn sectors, a disk's own cache, or separate
kernels and clocks; a clock step was therefore not run here, and only the simulator covers it.

The clients are `chaos watch`, in an eleventh namespace that is spared: Kafka's own producer at 4,000 events/s, its
`read_committed` consumer on every sink, and an operator who moves bins all the time. Each row is one run of three
minutes, with default settings apart from 10 s windows and the nodes' sizes.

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
