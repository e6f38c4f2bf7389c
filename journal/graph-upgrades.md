# Upgrades that change the graph

## The problem

A trial of 0.4.0 with a telematics job found that most ordinary changes were refused. One `filter` after the source drew six complaints, because a timer carried its operator's
place in the graph. Sinks and stages could not change at all, because checkpoints and ledgers count output by position, and every process builds its parts from one fixed layout.

## Operators

| Option | Verdict |
|---|---|
| Hash the name, as states do | Timers fire in the order of their bytes, so every existing job's order would change. |
| Renumber the new graph so that old nodes keep their ids | Readers of a value run in the order of their ids, which would no longer be the order of declaration. |
| **A table from names to numbers, which each version takes from the one before** | Chosen. A first version numbers by place, so no stored byte changes. |

A reader's timers have to fire before those of the operator that feeds it, which takes a higher number. A new operator therefore gets an unused number that fits, and the numbers of sources and
stateless nodes are free for that. Where none fits, the upgrade is refused. Sorting timers by a rank of each version would lift that limit, but would put a lookup in every comparison of timers.

A dropped operator's number is retired, and its timers do nothing. A dropped state's name gets a count, so that it starts empty if it returns. Its cells are not removed. That would need merges
that know the versions, and a rule for the checkpoints from before the drop.

## Sinks, stages and sources

| Option | Verdict |
|---|---|
| Let running writers grow their channels | No pause, but some fifteen classes on the event's path keep arrays by channel, and the leader's parts keep lists of lanes. Not built. |
| Restart workers one at a time | Old readers would have to understand new records, and a fence would have to cover sinks that its leader does not know. Not built. |
| **Extend the job's record, and take all bins over under the new layout** | Chosen. It reuses the takeover, and costs one pause. |

One rule makes it safe: a leader's term names its revision, and a reader that knows an older one stops there. Writers get bins only from a leader of their own revision, so
whoever fences a writer knows all of its sinks. Old lists are padded when they are read. Their lengths say what they are about, since channels are never taken away.

A stage that a version lacks is a root with no operators, so the engine and the reference needed no special case. Feeding such a root from a filter that passes nothing was the first idea.
It would have added a reader, and so changed how values are shared and combined in old versions.

Bridges cannot be added. A bridge's lanes get their time only from its ferry. One that waited for its version would hold up savepoints, and one that ran would reject the topic's history.

## Fields

Objects are stored with their fields' names, so a default only needed a place to be declared. Jackson's `defaultValue` was not used, because it is mere documentation in existing jars, whose
results would have changed. Stored Avro names no schema. Adding a fingerprint would change every value's bytes, so only fields at the end can be added, where the bytes run out.

## What went wrong

- The simulator showed a false report of expired output. A new lane scanned the shared rejects from offset 0, which had been trimmed. New lanes now get a footing first.
- A new exchange has to begin before its senders, while an old one begins after them. The first rule for a version that overrides another also hurried an exchange that it removed,
  and a late sender's records were rejected. The reference agreed with that, and only an invariant of its own showed it.
- The leader and the readers of savepoints assumed that bridges are the last stages, and `verify` looked for a source at its place in the first version. Only a real run found that.
- Savepoints that were scheduled back to back kept an upgrade waiting for good. The schedule now rests while one is asked for.
- The leader at first restarted before its standby. With eight JVMs and a build on four cores, the job then had no leader for 11 of 13 seconds. Standbys now go first.

## What was run

`experiments/graph-upgrades/run` adds a filter, a field, sinks, a stage and a source under about 1,400 events a second, goes back again, and compares every output with a model in Python.
All processes shared four cores of a machine with a load of over 100.

| Run | Inputs | Result |
|---|--:|---|
| No kills | 182,480 | Every output was right, and `verify` passed. |
| Seed 1: the leader and a worker killed while the topics were taken on, and all nodes at each version's time | 317,880 | Every output was right. `verify` crashed, and passed on the same data once it was mended. |
| Seed 4: the command and all nodes killed while the topics were taken on | 288,740 | Every output was right, and `verify` passed. |

In one further run without kills, adding the topics paused output for 3.5 s. The pause was not measured with large state, where loading the bins will dominate.

An event's path has no new work. A window's closing finds its operator in a map instead of an array, which was not timed.

## The finer rules in 0.5.0

| Codec | May change |
|---|---|
| `json` | In state, any class may gain a field that has a `@Default`. Without one, a class's field starts as its constructor with no arguments leaves it, and a record's component starts as null or as an empty `Optional`, if the record allows that. Enums and sealed types may gain constants and cases, except between stages. A class may be renamed. A field or a constant may be renamed if `@JsonProperty` gives its old name, and a case if `@JsonTypeName` does. A key's other Jackson annotations must stay. |
| `avro` | In state, the outermost record may gain fields at its end, if each has a `default`. Stored bytes do not name their schema, so nested records and logical types must stay as they are. |
| `protobuf` | A message may gain fields that are not required. It may gain enum values and members of a `oneof`, except between stages. A field may be renamed, but must stay `optional`, packed or a group if it was. |
| `mapped` | Whatever the inner codec allows. |
| Your own | Anything, while `type()` stays the same. So change that whenever the bytes do. |

- **The time is recorded for each lane.** A lane that hears of the upgrade only after that time, say during an outage,
  switches as soon as it does, and the stages that it feeds switch no earlier. `status` then says so, and gives the latest such time.
- **A version and its time outlast a loss in Kafka.** If Kafka goes back to before an upgrade that added topics, the coordinators create
  those topics again, and `accept-loss` lists them with the other losses. Keep producers away from an added source until its topic is back,
  because a topic that someone else has created and written to is refused.
