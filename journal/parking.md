# Time never rejects an input

## The problem

0.4.0 rejected an input whose call ran too long, once it had judged the input to be at fault ([calls that hang](hung-calls.md)). That judgement was a guess, and each refinement left a case in which a good input was lost:
a sick machine ([K1-11](bugs/K1-11.md)), a pool that another input had filled ([feeds-3](bugs/feeds-3.md)), a lock that came free too late ([wake-5](bugs/wake-5.md)).
A stopped call also left the job's fields half changed for later ones ([K1-12](bugs/K1-12.md)). No observation of a slow call can tell whose fault it is.

## The decision

A call that passes its limit of time or heap costs its process, and gets one more try. Then its bin is parked until an operator, or the setting `stuck-inputs = skip`, decides.
The ledger's account of stuck inputs changes only when a result comes. A result is still changed only by `Rejected`, which still passes the owner's check that no output counts on the input.

| Question | Options | Chosen, and why |
|---|---|---|
| A loop on the call's own thread | Stop it with an error, or replace the process | Replace it. Stopping is cheaper (eight loops took 32 s and no restart, against 108 s and 13 restarts, in [loops-3](bugs/loops-3.md)), but it leaves fields half changed. |
| A call that fills the heap | Wait for the restart, or stop it first | Stop it, since writing the record needs memory. No call counts in that process afterwards. |
| What parks a bin | Any two hangs, or the hang of a numbered try | The numbered try. A standby hangs together with its owner, which would otherwise park the bin with no second try. |
| Who makes the second try | Every holder, or the owner | The owner. A follower waits for a checkpoint past the input, so it costs no further restart. |
| Victims of another input | Retry all parked inputs after each `skip`, or make one try at a time in a process | One at a time. The first was not built: by counting, N loops would cost N(N-1)/2 more restarts, and an unattended leader could skip a victim before its culprit. |
| An input that output counts on | Reject it and then go back, or both at once | At once. A forced `Skip` becomes a rejection only with the `Resumed` that gives the output up, so a leader that dies between them leaves no replay that differs from the sinks. |

## What failed

- **One try at a time was not enough.** In `SharedPoolTest`, two good inputs reached their limit 200 ms before the two that had filled their pool. Only they were recorded. In the next process the bad ones ran as ordinary calls beside their tries,
  and both good inputs were parked. Now a hang also records the worker's other long calls, and a second try gets up to twice its time while such a call is under way. A victim can still be parked, as behind a task that an earlier call has left looping. It is then not lost.
- **A rolling upgrade was expected to park a loop at once.** The second try went to a worker of 0.4.0, which stopped the call and rejected it by its own rule. Old workers cannot be made to park. With that worker drained, the bin was parked under the old leader.

## What it costs

These are single runs of `testing/fault-scripts/stuck-inputs/run`, on four cores of a busy machine. Every output was right.

| Input | Workers | From sending it until its bin was parked |
|---|--:|--:|
| A loop | 3 | 43 s |
| A loop that catches every error | 1 | 37 s |
| A loop over state that is larger than the cache | 1 | 43 s |
| A wait in native code | 1 | 38 s |
| A sleep | 3 | 69 s |
| A call that fills the heap | 1 | 8 s |

With `stuck-inputs = skip`, three inputs that fill the heap held the job up for 23 s in all. Two that fill a pool held it up for 124 s, and none of the 200 good inputs behind them was skipped.
0.4.0 rejected a loop after 10 s, so [K1-38](bugs/K1-38.md) is worse, and one bad record can again stop a job's later stages.

The change to an event's path is lost in the noise. In three runs of `experiments/event-cost/run`, an event took at least 2,697, 2,213 and 2,806 ns of thread CPU before, and 2,588, 2,283 and 2,257 ns after.
It allocated 1,502, 1,502 and 3,998 bytes before, and 1,542, 1,502 and 1,543 after.

## The limits in 0.5.0

| The call | First call | Second try |
|---|---|---|
| Computes, or waits for a file, a socket, a class or a `synchronized` block | 10 s | 20 s |
| Sleeps, or waits for a queue, a lock, a future or a parallel stream | 20 s | 40 s |
| Allocates while the heap is nearly full of live objects, or finds it full | 70% | 90% |

Sleep counts half against a `--limit` too. A call has 2.5 times as long while a class initialises.
Time does not count while the process is paused, while the call's thread waits for a processor, or while Tidewater reads state for it.

- A standby runs the first call as well, and so restarts along with the owner. It makes no second try, and waits for the decision or for the owner's next checkpoint.
- Tidewater sometimes calls your code ahead of its turn, to fetch state early or to add up totals. If such a call is stuck, the worker restarts and does without those calls for a while. A `toString` that loops in `tidewater key` restarts it too.
- A call must not return while a task of its own loops on. A later input that waits behind that task gets parked.
- `JobTester` has no bins to park. It stops the call, and fails the test with the stack.
- During a rolling upgrade, workers of the old release keep their old rules. `skip` and `retry` are refused until every node is upgraded.
