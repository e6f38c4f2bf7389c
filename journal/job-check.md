# A check of what job authors are promised

This check used only the manual and the changelog, new jobs, `kcat` and Kafka's Java clients. Each cluster had two small workers, on
a busy machine. Each case ran once at each commit that is named.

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
