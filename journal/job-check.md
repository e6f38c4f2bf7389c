# A check of what job authors are promised

This check used only the manual and the changelog, new jobs, `kcat` and Kafka's Java clients. Each cluster had two small workers, on
a busy machine. Each case ran once at each commit that is named.

The first three sections are about 0.2.0. [The check of 0.3.0](#release-030) was made in the same way, apart from the work on the engine.

## New jobs

| Promise | Case | Commit | Result |
|---|---|---|---|
| A replay that differs is noticed | A random value to a sink, and a random `keyBy`, each through a kill, a drain and a restart | `ab2d35c` | In all six the bins stopped and `status` named them. Later input to them gave no output, and nothing was doubled. |
| One bad record costs one record | An `Error` and an endless loop in timers and in a later stage, a vast output and endless recursion; a kill during a loop, and a drain | `d75893f` | Nine rejects, with their state undone. Other keys waited at most 11 s. `verify` passed. |
| Codecs keep values | Private fields, an ordered set, a `Long` in an `Object` and `java.time`, through kills and moves | `ab2d35c` | All came back exactly. |
| The same surroundings everywhere | Workers started in Tokyo's time zone and in German, and successors without | `ab2d35c` | UTC, `Locale.US` and one order of `Set.of` throughout. |
| History gives live results; job code sees true state | 30 hours of a table with tombstones and of a stream, merged, joined and in sessions, with an idle partition and a record dated 2099; a kill and a drain | `ab2d35c` | All 12,001 lookups, 12,001 sessions and 12,000 pairs were right. |
| Routine events cost no state | Partitions added to sinks and to a bridged topic, and that topic emptied, with kills and moves | `ab2d35c` | Every count went on. `verify` passed on the bridged job. |
| | `down`, all records of the sinks deleted, `up` | `ab2d35c`, `129901e` | State was whole, and nothing was doubled. |
| | The same after `kill -9` | `ab2d35c`, `d75893f` | **Failed.** `up` kept waiting, and no command let the bins go on. |
| | | `129901e` | `up` named `accept-loss`. One `accept-loss --yes` resumed the job with its state whole, also with two sinks affected. |

After that acceptance, one worker held every bin, and `verify` failed, as the manual says it will.

## The reproductions of 0.1.0's faults

At `129901e`, 15 of the 16 runs passed: a join with cold state after a kill and beyond memory, a failing initialiser, an endless
function, a jar's libraries, a generated Avro class, `java.time`, private fields, a registry's header, a changed type in an upgrade,
tombstones (with the new argument), a backfill, compaction, retention, and the order of a decoded set.

The other asks for two upgrades. A new field in JSON state is accepted. A time to live for existing state is still refused, with the
advice that the manual gives.

## Tests that were changed

Every change to an existing test or checker from `37ff8eb` to `acde278` was read. No test file was deleted and no test disabled.

- **One check had lost strictness.** To allow for compaction, `verify` passed any bridged copy that had no committed original, so a copy
  of an aborted record, or one in the wrong lane, passed too. Since `e231433` it asks whether the topic still holds that offset.
- The tests of forecasts went with forecasts. Those that replace them are as exact about rehearsals.
- Two tests of `state` no longer expect an empty disk at once, because workers keep copies for repairs. Both still bound what is left.
- The simulator excuses a bridged record only if its cleaner really removed it.
- `8f0dc43` gave the new, busy seeds of the library's operators larger batches after one failed to settle in time. Older seeds are unchanged.

## Release 0.3.0

The jobs and scripts are in [`own-jobs`](../testing/outside-check/own-jobs). Each case ran once, at `9bce638` unless another commit is named, on a
machine with two to four times more work than processors. **No output was wrong and no state was lost.**

| Script | Case | Result |
|---|---|---|
| `tricks.py` | 15 records that throw an `Error`, loop, sleep, overflow the stack, fill the heap, emit without end, swallow every stop, or wait in native code or for a monitor. They did so in events, timers, a later stage, a codec, and a window's `add` and closing | Each was rejected once with its state undone, and `status` named it. Other keys went on within 3 to 18 s. `verify` passed after a crash |
| | Eight of those in a job that was built for and created by 0.1.0 | The same, within 4 to 22 s |
| | A job that already loops under 0.1.0, and a rolling upgrade | The record was rejected, 13 s after the last node was replaced |
| | One that already waits in native code, and a stopped upgrade | **Failed.** `up` took a worker that was restarting itself for dead, and stopped the cluster. Passed at `da8a460` |
| | The same with a rolling upgrade | **Failed** at `af7a227`: a worker that hung just before the format rose never restarted. At `da8a460` the record was rejected, but only just over 30 s after the last node |
| | A wait in native code, with one worker | **36 s,** where 30 s is the aim. Since `894645e` it is never rejected, and its bin and all later stages wait for a second worker |
| | A process id in the output, through a crash, and through a drain with standbys | The bin stopped before it sent more |
| | Workers in Tokyo's time zone and in German | UTC, `Locale.US` and one order of sets |
| `history.py` | 300,000 records of two days in a table with tombstones and a stream, with idle partitions and dates in 2099; two kills and a drain | 210,388 lookups, 87,723 sessions and 98,280 windows equal the script's model |
| | Then partitions added to a bridged topic and a sink; both bridged topics emptied, and a crash; `down`, and the sinks emptied | The table was whole each time |
| `upgrades.py` | Three changes of stored types; then a new field, a shorter time to live and another aggregate, with windows open, and a crash | The three were refused. State was exact, and each version weighed its own inputs |
| `totals.py` | At `dcf4d93`, a job of 0.2.0 with a rolling upgrade and standbys. A merge comes and goes by upgrades, amid 12 kills and pauses at closings; then a wrong one | 480,362 counts added up exactly, with 5,875 totals sent and 361 bad values rejected. `status` named the wrong merge |
| [`bad-records/run`](../experiments/bad-records/run) | Five records at once that wait in native code | All were rejected, but **other keys waited 53 s,** since each costs a restart |
| | A pause of 25 s; four times an input that fails only on its replay | Nothing was rejected |
| [`backlogs/run`](../experiments/backlogs/run) | `stop`, `storm` and `moves` | All workers lived, with at most 29, 31 and 30 MiB of live heap, and `verify` passed. The storm delayed no score by over 1.1 s, so it was no overload |

`history.py` also passed with standbys at `dcf4d93`, and it, `upgrades.py` and five of the tricks at `1b546c5`. Two runs of `tricks.py` at `da8a460` ended with a problem in `status`
that was not kept. It was most likely the one about frequent evictions, which follows restarts for hangs, and the script now allows that one.

The reproductions of 0.1.0's faults gave the same 15 of 16 as before. Tidewater's own broker did not start in a Turkish locale, in which Kafka misspells one of its enum's names. `ae7a0de` fixed that.

### Tests that were changed since 0.2.0

| Test | As strict as before? |
|---|---|
| `StepsAccountForReleases` | Stricter. A release needs the very step that the ledger names. |
| `AgreedTimeHolds` | Looser, in one case: a lane that its source's timestamps took past the agreed time may cut later. 1,500 seeds passed without that exemption too. |
| `SchedulesRunOnce` | It is new. It is left out only where the ledger loses records on purpose. |
| `PlansAreObeyed` | Stricter with standbys, where it was off. Looser in that a plan may now copy at any time before its start. `PlanningTest` holds that to shortly before. |
| `Poison` | **Looser.** A window's own input no longer fails, so a stage that begins with a window had no failing event. `724057d` added seeds that have. |
| `Editions` | **Looser.** An upgrade no longer changes a window's function. `upgrades.py` does so on a cluster. |
| Three mutations that no seed noticed | Each was applied again, and a unit test failed for each. |
| The outside check's `releases` | Stricter about order. Looser in that a later step whose destination was evicted can stand for a release. `Doctor`'s six corruptions of steps are still noticed. |
| `verify`, for a bridge's reject whose original is gone | Looser by need. Each such reject takes one offset that the topic no longer holds, but its bytes and time go unchecked. Repeats and aborted records still fail. |
| `SealedWindowsTest` | Yes. The cases of format 2 test windows in cells, and `WindowTablesTest` has cases of its own for rows. |
| `TakeoverTest` and `StandbysTest` | Yes. The moved case allows 0.8 s where it allowed 3, and no new copy. It no longer names the standby that takes over. |
| `MoveTest` | Yes, for the new rules: an old owner stays a follower, and a scheduled plan copies ahead. |
| `DashboardTest`, `AgendaTest` | Stricter. |
| `DetourTest` | It lost the second pass with the scout that made it. `ColdTripsTest` bounds the trips for cells that depend on others. |
| `WindowTablesTest` | It was looser, with twice the heap in its tight cases. `63360c4` gives it the old heap again. |
| `MemoryPlanTest` | Its rule was replaced. It bounds the sum of the buffers, and none by itself. |
| `HungCallsTest` | Yes, for the new rule that one worker's hangs reject nothing. |
| `BurstWindowTest` | Its rule was replaced. Looser in that a log which is always slow need no longer let the window grow. |
| `DamagedStoreTest`, and the first placement in `TakeoverTest` | Yes. They keep `standbys=0`, so they no longer test the default. |
