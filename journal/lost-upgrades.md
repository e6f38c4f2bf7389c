# Upgrades that Kafka loses

A version begins in a lane at its time, or where its record lands if that is later. When Kafka lost the record, the leader appended another after `accept-loss`.
That one lay behind all input which had come since the loss, so the earlier version handled that input ([amendment-2](bugs/amendment-2.md)).
A test with five upgrades answered `b, c, d, e` under the first version, where versions 3 to 6 were right.

The time was never lost, since the logbook lists every version. What was missing is a way to give it to a lane.

## Options

| Option | Verdict |
|---|---|
| Let a repeated record begin its version in the past | No. A cursor has applied the input before it by then. |
| Write the ordered time into the checkpoints that the lane goes back to | Wrong for a lane that had heard late, before the seal. The point vouches for output that the earlier version made after the ordered time, so the replay would differ and stop. |
| The same, after the leader has searched the lane for the record | Right, but the search reads all input since the point. `--keep-state` did this, for some sources and only for versions that a checkpoint knew. |
| **The rollback stands in for the records, at an offset** | Chosen. |

A lane that has gone back is read as if the records lay just after the seal. A real record before that wins, as the first record of a version always does, so nothing changes that the point vouches for.
Nobody has to search. Rollbacks stay in the ledger, so the time also outlasts a second loss, and `verify` finds it there.
It replaces the search and the rewriting of checkpoints under `--keep-state`. The cost on an event's path is a look at an empty queue for each record that does not simply follow its batch. That was not timed.

The time is the lane's own if one of its checkpoints knows it. Otherwise it is the ordered time, or just after the checkpoints that lack the version.
An exchange still gets a version from the leader once its senders have begun it, unless some of its kept bins have it already.

## Several versions

The test of an exchange that alone loses four upgrades found a second fault, in which its bins stopped. A sender's replay passed all four between two reports,
and a cursor forgot each version as soon as the next had begun. The leader then gave the exchange all four at the time of the last. A cursor now keeps a version until every exchange has it.
Keeping all versions for ever would be simpler, but each costs about 100 bytes in every checkpoint's record.
A sender whose state is kept does not replay, so it cannot tell the times of versions that it has forgotten. The exchange's rollback announces those.
Only `LostVersionsTest` covers that. It needs an exchange that heard of several versions and published no checkpoint, which no scene has brought about.

## The other amendments

The job's record lies in Kafka too. Its topic can go back with all the others, or alone. The tests put the earlier record back on a real broker, and run no nodes.

| Amendment | What its loss did | Now | Test |
|---|---|---|---|
| A migration from 0.1.0 | If the ledger showed the fifth format, the job passed for one that needs none, and would run with another time zone, JSON and bridge offsets. | The leader keeps a copy in the store. A node puts it back and asks to be started again. If the ledger went back too, it asks for `migrate`, since the offsets no longer hold. | `MigrationTest` |
| An old bridge's raised limit | It was raised again at later offsets, so a large record that had been copied could be rejected. | The store's offsets count. | `BridgeLimitsTest` |
| A sink's adopted retention | One that had been lengthened became short again, and the leader would trim by it. | The longer of Kafka's and the store's counts. A sink of which the record has none is not trimmed. | `AmendmentsTest` |
| Time zone rules | Workers with the newer rules are refused, and name the command. | Unchanged | `AmendmentsTest` |
| A restore that replaced a job | The record is the former job's again. With only the record gone, neither job starts and a second restore is refused. | Unchanged | `JobRestoreTest` |
| Declared partitioning | It is part of a version, and began late with it. | It keeps its time. | `LostUpgradeTest` |

The price is that the nodes of a job which 0.1.0 created, and which has never been migrated, wait for the store before they start.

## The scene's rejects

`experiments/successions/run RELEASE loss` told the records of a job from its successor's by their logical time. A restored lane rejects its first keyless records at the lane's time, which is just before the savepoint's,
so the script judged those by the former job's counts. It now goes by the offsets at which each job ended.
In one run of the scene, all 655,916 outputs of five sinks and the rejects equalled the model, and `verify` passed before and after the last restore.
