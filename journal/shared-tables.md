# Shared tables

## The problem

A telematics job needed geofences that every vehicle could read. With 0.4.0 that took 64 artificial keys and two more stages. The fences were decoded for every position, so 500 of them filled two workers
at 2,500 events a second. A table that is merged in by key also made every event wait about 290 ms for the idle topic's time.

A bin's output has to follow from logs alone. So the table that an input sees must be a recorded function of its logical time, and a worker must know that no more changes will come for that time.

## Where the history is kept

Only the last of these was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Copy each change into every lane | The cost grows with the lanes, each checkpoint needs the table, and lanes would disagree on a late change. |
| Keep it in the store | The store has no ordered append, so the promise that nothing more will come would still need Kafka. |
| Let workers read the user's topic by timestamp | Compaction, retention and late records change what a replay finds. |
| **One partition of the job's own, written by the leader** | |

The first sketch logged each change with a time, and promises between them. Every reader then had to keep pending changes, and a snapshot had to hold them. It is simpler to leave a change in the user's topic
until its second is the next to be settled. An update is then a set of changes and the span for which they hold, and the log has one kind of entry.

An update's records name the offsets that they are meant for. That one rule disposes of deposed leaders, repeated batches and appends to a log that has gone back, with no term and no fence.

## When a change counts

Dating a change when the leader reads it would let any node extend the promise, so that nothing would ever wait. But the backlog of an outage would then see an old table or a future one, and results would depend on failures.
So a change counts at its timestamp plus a declared delay, and the leader promises only what a proved end of the topic allows. The price is that inputs which read a table wait once the leader or the topic has been away for
about the delay. Five seconds covers a change of leader. Rounding to whole seconds bounds both the log and the work of deriving views.

## How a worker waits

The first plan held a cursor back at the promise, as for an upgrade's code. An idle lane's cursor jumps over hours, though, and would have needed every version in between, in case a timer read one. Instead a read that finds no version
abandons its input as a cold cell does. The cache then goes by what is asked for and knows nothing of cursors, and a job that reads no table runs no new code for an event.

Each thread reads the log itself, so there is no shared reader to fail. Rows are interned by a digest of their history, which still leaves one copy, and one value of each view, in a process. A version is a sorted array that shares its rows
with its neighbours. A persistent tree would make versions of a large table smaller, but at one version a second the array's four bytes a row were not worth it.

One fault showed only on real processes. The leader gave the sequencer the agreed time as an offset from the monotonic clock, but each thread's clock has an origin of its own. Once either had started afresh, the sequencer's present was off by the process's age.
It now reads the leader's clock, and the simulator gives it another origin.

## Keyed tables

A large table stays a bridge, whose records are merged with the events by key. Two things were wrong with that. An idle table held every event back by its lateness and the bridge's rounds, and a compacted one gave old events no row.

Both are mended by changing only the timestamp that a record counts by. Adding one second lets the bridge's time run ahead of the clock. That is just what a bridged lane was already allowed for clock skew, so savepoints, upgrades and the watch on
leaps needed no change. A longer delay would have touched them all, and so would shifting time in the exchange. Records before the ends that the job's record notes get the job's first millisecond. Letting the ferry decide where
the load ends would have needed no record, but a takeover could then have changed the result, and `verify` could not have checked it.

In the simulator, with an idle table, the longest of 100 waits was 27 ms with the delay, and 361 ms with none and a lateness of 250 ms.

The first version took a bridge's time to 749 ms before it had proved anything, since it subtracted a lateness that was now negative from 0. The loaded rows were then late, and older ones replaced newer ones.

## What is left

An upgrade cannot add a table, since running nodes would have to learn of its topic. A source that stays idle keeps its checkpoints' time, and with it the log from then on.

## The full rules in 0.5.0

Some records take effect at another time:

| The record | Takes effect |
|---|---|
| Took over a second to reach Kafka | At its usual time if that is still possible, and otherwise as if it had been sent when it arrived. |
| Has no timestamp, or one that is over a second in the future | As if it had been sent when Tidewater first saw it. |
| Follows one with a later timestamp in its partition | Together with that one, so each key's changes keep their order. |

The leader records every change with its time in the topic `JOB.tables`. Workers and `verify` read only that, so they always agree.

Give workers enough heap for the decoded rows, and for about five copies of each view if the table changes every second. They also keep up to ten minutes or 16 MiB of earlier changes.
A replay from before that reads its versions from `JOB.tables` again. That topic is kept for `input-retention`, and back to the time of the oldest checkpoint that may be needed.

`status` reports each of these as a problem:

| What happens | What the job does |
|---|---|
| A record has no key, has more than 4 MiB, or would take the table past its limit | It leaves that change out. `status` gives the last such offset for a day. Send the record again when you have mended it or made room. |
| The job's codecs cannot read a row | It goes on without that row until you replace or delete it. |
| A view's function throws an exception | It rejects the inputs that read that version of the view. |
| Retention deletes records that the job has not read | It goes on without those changes. Rows that it has read stay in the table. |
| Most clocks have been ahead together | The table cannot change until that time has come. Give `set-time-back`, or go on from a final savepoint if the job had no input meanwhile. |
| The topic is deleted | Inputs wait until it is there again. |
| The topic loses records, or is made again | The table is loaded anew, and from then on has what the topic holds. Earlier results stand. |

### Upgrades, savepoints and losses

An upgrade may change a table's codecs, its views and who reads it. To add or remove a table, or to change its delay, start the new version from a final savepoint.

A savepoint holds the tables as of its time. A job that starts from it on the same topic goes on with exactly the changes that were still to come. If the table is new, or the job
is on another Kafka, the topic is loaded first.

If Kafka loses records of `JOB.tables`, all bins stop until you accept the loss. The lost changes are then read from their topics again, and the replay replaces any output that differs.
With `--keep-state`, you may have to give up the job's exchanges.
