# One bad record costs one record

## The problem

At 37ff8eb an exception in job code rejected its input, but a static initialiser with a typing mistake ended the worker, and a loop
that halves 0 until it is 1 hung it. The successor replayed the same record, so the workers went in turn. An upgrade could not help,
since old input keeps its version, and nothing named the record. The opposite fault was there too: a stack overflow *was* a reject,
and a recursion 30,000 deep overflowed in a fresh JVM but not in a warm one, so an owner and its successor could disagree.

Both have one cause. A bin's output had to follow from its lane alone, and whether a call passes a limit of time, stack or memory does not.

## Who decides

| Option | Verdict |
|---|---|
| Catch `Throwable` and reject | Right for most errors and wrong for the rest, which are those near a limit. It is the stack overflow's fault again. |
| Count steps, frames and bytes exactly, by rewriting the job's bytecode | Rejected by reasoning. It costs every event something in every loop, and sees nothing inside the JDK, such as a regular expression that backtracks. |
| Let the worker die, and have the successor find the record from a note on disk | Rejected by reasoning. Each bad record costs a takeover, and a local cluster has nobody to restart the process. |
| Put the decision in the lane | It would land after the input that it is about, and a replay would have to read ahead. |
| **The owner puts it in the lane's ledger, and waits to read it back** | Chosen. The ledger already orders a writer's records against its eviction, and every holder of the bin reads it. |

## Stopping a loop

Java 25 has no `Thread.stop`. We could have abandoned the thread and started another writer, which burns a core for each bad record until
the process ends. The JVM's tool interface still has `StopThread`, for debuggers, and the foreign function API reaches it with no native
library of ours. The thread is suspended first, so the watchdog can check that it is in the same call and not inside the state backend.
A trial stopped a compiled loop, a regular expression, a sleep and a park, in 11 to 46 ms each after the first, which took up to 312 ms.

The limit counts the thread's own processor time in user mode, so a pause, a starved machine and a disk add nothing. It is 10 s because
that is how long a late worker was tolerated before, so no call that used to finish is now stopped first. The link goes on repeating
heartbeats while a call is being timed. Otherwise a worker with half a core would be evicted before it could decide, and so would the next.

At 10 s each, a dozen such records would hold a thread for two minutes. So the limit halves with each stop in the same method. The price
is that a slow but finite call in that very method may be rejected in the five minutes after an endless one.

## When an input must not be rejected

If an earlier owner got through the input and sent output, rejecting it would contradict what was sent. For sinks the cut says so exactly.
Nobody counts what a fenced writer sent to an exchange, so the owner reads the exchange for a record that comes from the input or a frontier
beyond it. Treating every such case as sent would have been simpler, but then any bad record in the backlog after a crash would stop its bin.

Such an input is tried again with 256 MiB of stack, sixteen times the usual, since interpreted frames are several times larger than
compiled ones. One that overflows even that is rejected with no decision, which also covers what 37ff8eb rejected for endless recursion.

## A key's inputs are decided in order

A failure proves something only on the key's true state. Seed 505303 showed an event that failed after an earlier one had succeeded. A replay
then failed on the earlier one, which was rejected, and so was the later one, which would now have succeeded. The first fix had a key's later
suspects run again when an earlier input failed. It missed inputs of one millisecond, a follower that only reads the earlier decision, and a
later decision that is on its way or recorded. It could even forget a suspect whose decision was on its way, and then run it.

| Option, all by reasoning | Verdict |
|---|---|
| Take the later decision back | Its reject may have been sent, and `verify` and older nodes would have to learn a new record. |
| Run every suspect again on each new copy of its bin | It does nothing about a recorded decision, and an endless loop would cost its seconds again at each reload. |
| **A decision counts on its key's earlier inputs, as output does** | Chosen. They have succeeded once, so their bin waits and tries them again. |

Only a decision can change what a key's earlier inputs did, so that is when its later suspects are forgotten. A decision names its key by a
digest, since the text for operators is cut short, and two long keys taken for one would stop a bin for good. For the same reason a loss of
input removes the digests, and an event that fails while it passes its key's timers is decided only after them.

## Whose bins wait

A cursor stands still at a suspect. An owner decides within one trip, but a follower waits for its owner, who may be paused, and the worker's own bins on that cursor waited too:
2 s for each such bin, which was then loaded again on a cursor of its own. A shorter patience would still add up, and a cursor for each bin would read the lane hundreds of times.
So all the bins that the writer only follows leave together and at once, by the split that standbys use. They merge again when they have caught up. The same split replaced the reload.

Its test showed a second fault. A standby that waited alone was never run again once a move wanted it, since only cursors that can merge were paced.

## What we got wrong

- **That a trimmed record has been applied.** In 900 poisoned seeds the simulator found one wrong result: it trims at once, and had removed
  an exchange's records that still waited in agendas, so the scan saw nothing. In production that takes a job that stands still for longer
  than `input-retention`. Calling every such case sent would stop a bin for any bad record after a long stop, which is far likelier than an
  input that also succeeds on one worker and fails on the next. We kept the hole, the guarantees name it, and poisoned seeds do not trim exchanges.
- **That one scan for each bad record would do.** A simulated backlog with 30% bad calls made one decision every half second or worse, and
  did not settle. A scan now leaves a small table of the latest time for each hashed cause, which clears most later suspects.
- **That a thread gets the stack that it asks for.** A test got through 2,400,000 calls on 16 MiB after another had used a thread of 64 MiB.
  We take it that the C library reused that stack, as it does for a request of a quarter or more. It passed once the other asked for 80 MiB.
- **That the means of stopping a call could be loaded when first needed.** With 2 GiB workers on an overloaded machine, a call that filled the
  heap was done before they were, and other threads ran out of memory first. Both workers ended. Loading them at the start was not enough, since each
  stop still began a thread. The watchdog now does it itself, and looks every 2 ms at a call that takes memory fast. It is still a race.
- **That a cut's time says nothing about timers,** since events pass them. It does if an owner released the bin there, and three seeds showed a
  timer that had fired being rejected by the successor. Another showed that what timers can feed must be asked of the timer's own version.
- **That a writer could tell from the lane's records which cuts were scans'.** It kept one time for the whole lane, and forgot it at a summary, so in
  seeds 301047 and 347548 a successor rejected a timer from before its tenure. The ledger now keeps, for each bin, the last release that moved its cut on.
- **That an input's own records and the frontier are evidence enough.** One seed in 700 rejected an input that had only changed state, although a later
  record in an exchange counted on it. The check of replays stopped the bin. The witnesses in a takeover's cut now count as sent too.
- **That repeating a stop would get through any `catch`.** A loop that catches `Throwable` and goes round again survived five seconds of stops.
  See "Calls that outlast a stop".
- **That one trip to the ledger for each record would be fast enough.** See below. While a cursor waits, it now makes the very call that each
  other key's next input will get, and those decisions share the trip. The bad records of one key still take a trip each.

One seed still does not settle in the simulator's 90 s: 199, when it is poisoned. It has 40 s of input with many bad calls, fetches of three records, and
moves that each call for another scan. It keeps making decisions, and no output is wrong.

## Calls that outlast a stop

| Option for a loop that catches `Throwable` | Verdict |
|---|---|
| Pop its frames through the tool interface | As far as we know, HotSpot grants that only to an agent that is loaded at the start. Not tried. |
| Give up on the thread | See below. Not built. |
| **Begin each such `catch` with a call that throws a repeated stop on** | Chosen. A new job's classes are rewritten as they load anyway. It costs nothing until something is caught, and the stop then takes the usual way to the ledger. |

The first stop is still caught, since `try` with resources is such a `catch` too. Of the 28,452 classes in the release's jars, the rewriting changes 719.
The JVM linked 706 of those with no error, and the other 13 need libraries that are absent. On a local cluster, other keys went on 11 s after such
a loop in an event, 10 s after one in a timer and 4 s after four more behind an exchange. `verify` passed after both workers had been killed.

A wait in native code or for a monitor still hung each owner in 0.2.0, until [calls that hang](hung-calls.md) were dealt with. No error reaches such a thread, and one wait proves nothing about the input: a
dead disk looks the same, and a monitor may be held by another input's call. A sound rejection would take three things. The leader would have to
keep which input each hung writer was in, and blame it only once it had hung in two processes. The next owner would have to treat it as a suspect
without running it, so that the check for sent output still applies. And each hung process would have to be replaced, since its monitors stay
held and innocent inputs would hang on them.

## What a cluster did

`experiments/bad-records/run` has two workers and three brokers on one machine. These are single runs, in whole seconds, on a machine that was
very busy with other work, so they show only the order of magnitude. Each figure is how long other keys waited.

| Input | One trip for each decision, 512 MiB workers | With the search, 300 MiB workers |
|---|---|---|
| One error, overflow, huge array, vast output or growing list | 1 s each | |
| Four each of the last three; 20 overflows | | 1 to 2 s each |
| One endless loop; twelve | 10 s | 20 s for the twelve |
| 5,000 events that fail to link | 10 s | 2 s |
| 3,000 timers that do | 7 s | Under 1 s |
| 5,000 records of an exchange that do | | 1 s |

No worker was evicted in these steps, and `verify` passed after both runs, which also killed both workers. An input whose output had been sent, and that
was made to fail on every replay for 12 s, was not rejected: `status` named it, and its bin went on once it could succeed.
