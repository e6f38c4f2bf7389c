# core-1: a misplaced event counted at the time of its copy

**Found by** the outside test of the core. With librdkafka's partitioner and 20 s without a worker, 14 of 20 keys had their events of the
outage in one later window, and a key that was sent by two rules came out of order. `verify` passed.

**Cause.** A copy had no time of its own, so it counted when it reached its home lane. The reference run went by the copies too.

## What cannot hold

A lane may give its output for a time only once it knows that no other partition holds an earlier record of its keys. Take two runs that are the same in
the home lane, with the other lane's worker down. In one the other partition holds such a record. The home lane cannot tell them apart, so it waits in both or is wrong in one.
Its own worker could read the other partitions, but then every worker reads the whole source, and every event waits for a tick in every lane.
So a source cannot both be independent and be right about its very first misplaced records.

That needs no fault. Let a key's record reach another partition at T, and its next one the home lane at T + 1 ms. On a sound cluster the copy takes two trips through the log. To get the order right, the home lane must hold
the second record for that long, and it must hold every record so, since it has seen nothing that marks this one. It can end that wait only on another lane's word, which is the dependence again, or after a fixed time, which is a
guess that any pause breaks and every event pays for. Nor can the copy count at its own time afterwards: the key's later output, or its window, has been sent.

What can be done is to call no source independent without evidence, and to forget none against it. See [late-4](late-4.md).

## The fix

A source's lane is in one of three modes (`SourceOrder`), which follow from its records and are kept in its checkpoints.

| Mode | When | An event applies |
|---|---|---|
| Unproven | A new job, or an older one from the fourth rules on, until its source has had 16 events and 3 s more with none misplaced, or one lane has had 100,000 | At a frontier |
| Independent | After that, and under earlier rules | As it is read |
| Waiting | For good, from a misplaced record, its copy, or the leader's word that its source has met one, under any rules | At a frontier |

A lane that waits forwards on reading, with the record's own time in the signed origin. Events and copies lie in their bins' agendas, by time and then by
original partition and offset. Bin 0 reports up to which timestamp its forwards are acknowledged, and the leader appends the least to all lanes. A lane changes
to waiting *before* it takes the timestamp of the record that tells it to, so a change of partitioner during an outage is mostly exact too.
An older job dates its copies from its version with the fourth rules on.

The bound of 100,000 is there because the leader's word lands at a lane's end. Without it a new job would take all of a backlog into its state before its first output.

## What is left

Once a lane is independent, its source's first misplaced records count late if the lane has passed their time before it hears of them. They count once, in their
partition's order, at the time where the lane stopped. That is milliseconds on a sound cluster, and up to the length of an outage if the home lane gets no misplaced record itself.
`verify` now fails for it (`mistimed`), as it does for the copies of earlier releases. `StraysTest` has the case as a known bug. `flow.bridge` has no such gap.

`UserFaultsTest` met it on a sound cluster: a stray that followed 20,000 well-placed records counted 53 ms late. Its two tests with misplaced records now have a job of their own
(`MisplacedRecordsTest`), since another of its tests needs lanes that wait for no other.

If a waiting lane loses records, its earlier output may rest on a copy or a frontier that is gone. In seed 6913 a bin then found that its replay differed, and asked for a second `accept-loss`.
It passes now that lost copies are forwarded again and an evicted forwarder's reports are forgotten, as do 1,252 other seeds with a loss. By reading only: a bin 0 whose
replay check needs a lost frontier reports nothing, and could keep its source waiting. No seed has shown that.

## Cost

- A source that waits has a later stage's latency, and stands still while the leader or the owner of any lane's bin 0 is away. One misplaced record is enough, for good.
- A new job's sources do so until they are proven. One with fewer than 16 events stays so.
- Events of such a source do not pass a crowd of timers. After an outage, its whole backlog goes through the bins' agendas before any output.
- While a lane waits, the reject of a record with no key, an unreadable key or too many bytes has the lane's time, which is 1 before the first frontier. With 0, seed 1184 took a handoff that fell back for one that was on time.
- Format: two control records, `order` in checkpoints, `trialEvents` in the job record, and dated origins in sources. Each writer reports each source lane's mode once a second.

**Tests.** `StraysTest` works out windows, sessions, joins, `dropRepeats` and each key's order from the brokers' timestamps. `MistimedTest` covers `verify`, and the simulator has `StraysKeepTheirTime`.

Two tests of `UserFaultsTest` had their first misplaced records on a proven source, and failed once `verify` knew of `mistimed`. They were moved to a job that has such records from its start, and a review
found that weaker. So `MisplacedRecordsTest` runs the first in its old order too, where only records from before the first copy may be late, and every later one must have its own timestamp. It also has the large record meet a proven source. And `StraysTest.andTheirOrderOnASoundCluster` is expected to fail.

**Ended** in 0.5.0 by [declared partitioning](../declared-partitioning.md). A source waits unless its job says otherwise, and no trial ends the wait.

In a rolling upgrade from an earlier release, records still count by that release's rules until its last node is gone. No later program can avoid that: the old workers compute those results and send them, and any other owner must repeat them in a replay. They are the results that the job would have had without the upgrade.
