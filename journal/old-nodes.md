# Old data stays, and old nodes go

## The problem

0.6.0 could run beside a node of any earlier release. So each writer asked for the job's format before it used a record, a message or a form of copy, and the code for each earlier answer stayed.
A bridge had three ways to copy, and the logbook two ways to name its pages. Three known issues existed only in such mixed clusters.

Meanwhile nothing checked the promise that matters more, that stored data opens in every later release. The tests had two stores of checkpoints from old releases, and no ledger, lane or savepoint.
The simulator's old jobs were written by today's code, held at an old format.

## The options

| Option | Verdict |
|---|---|
| Keep everything | Every rewrite of the event's path or of takeovers has to carry six sets of conditions. |
| Open only format 6, and ship 0.6.0's jars to take an older job through a savepoint | It would delete about 4,000 lines, by estimate. But output waits while all state is copied, the restore points are lost, and the archive carries a second engine. Not built. |
| Keep every reader, and drop only the company of nodes before 0.6.0 | Chosen. Such a cluster stops once, or goes through 0.6.0. |

## The stored jobs

Each of the six releases was built from its commit, and ran one job through a drain, an upgrade and a takeover. It was then stopped, killed or saved, and got more input while it was down. That gives 14 copies, with 6 MB in all.
`OldJobsTest` opens each, sends more input, waits for the newest rules, kills a worker, and compares up to 13 sinks with values that `ShopHistory` works out from the input alone.
Its first version would have passed with unreadable checkpoints, since a bin then replays its whole lane. A copy with damaged manifests showed that, and the test now also reads the workers' logs.

- **The date.** Windows, sessions and timers have to be open in the copy and closed in the test, on any day. So the copies are made under `faketime`, in one hour of 2024, and those operators keep their input for an hour. Other state lives for 100,000 days. The test's broker deletes nothing by age.
- **Kafka's data** is a broker's own folder, since a job knows its topics by their ids and its fences by markers. No producer could write those again.
- **The size.** As zip files the largest had 1.1 MB, and as `tar.xz` 0.6 MB. Most of that is the bridges' frontiers.
- **What they found.** One bug, which had nothing to do with their age: a directory that had been moved could not restore a savepoint, since its `store-route` still named the former job's store.
- **What they lack.** None has a ledger's summary, an accepted loss, a resize, a rejection by decision, a standby or an offline savepoint. None has passed through several releases.

## How the old nodes are kept out

A coordinator that has won a term appends `FormatRaised(6)` to the cluster's ledger, and to each lane's before its `Term`. Old nodes stop at that record, and every role that a new worker gets comes after it. So each writer's question has one answer.
A job that has format 6 already gets no further record, so no timing changed for it.

The rest is only advice. Both ends refuse a link with such a node, and a new standby ends when it reads the pulse of an old leader. A rolling upgrade thus stops at its first node, with the old cluster unharmed.

Two things rested on the late rise of the format:

- The gate for `migrate` took format 5 as proof that every node had passed it. A worker in another time zone would now have slipped through after the leader's start. The gate goes by the job's rules instead.
- The simulator took a run for finished while no event had a settled stamp yet. One more trip through the log made a run of `GoldenTest` end so, with no output. It now waits for such events.

`FerryFence` stays, since a node that seems stopped may only be paused. So does all that asks for a job's rules or first format, since old lanes are replayed.

## The runs

`experiments/migration/across` ran the fleet job at 2,000 events/s on a very busy machine, and ended with `verify`.

| From | Way | Result |
|---|---|---|
| 0.6.0 | One node at a time, brokers too, under load throughout | All outputs were right, of 611,918 inputs and, with a later build, of 516,914. |
| 0.5.0 | A new worker and a new coordinator beside the old nodes, then all killed and started anew, then an old worker | Each was refused with the advice. All outputs of 400,749 inputs were right. |
| 0.5.0 | Killed while a resize's new layout was following | The resize ended. The 131,073 scores after its takeover were right, as were the other sinks, and earlier output was not compared. |

## What it gained

About 300 lines of the engine and the known issues J-6, J-3 and loops-1 went. It was not timed, since it removes no work from an event's path.
The simulator can no longer write the forms before format 6, so only the stored jobs and the readers' own tests cover those.
