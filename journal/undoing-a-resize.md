# Going back past a resize

A resized job had no restore point from before its takeover. If Kafka lost input from before then, the operator had to keep the state and give up exchanges and sinks ([splice-4](bugs/splice-4.md)).
Output that a sink lost from before then was never sent again (J-1).

A restore point is no cut at one time. Its checkpoints have different times, and it needs its own layout's exchanges up to its seal. So only the layout that took it can use it.

| Option | Why not |
|---|---|
| Divide a former point on demand, or make it a savepoint | The former layout has to run again first, and output then also waits for a savepoint and a division. |
| Restore a scheduled savepoint into the sinks | It repeats hours of output, and helps only those who scheduled one. |
| Move the takeover back to the resize's savepoint | It covers only the minutes of the resize. |
| Keep landmarks of the sources in the takeover | It covers only the seconds until the first seal. |

None of those was built. We keep the former layout, and go back to it by an ordinary acceptance.

## Keeping it

The successor's spec names its `Predecessor`, and the predecessor's `Stopped` entry has that layout's own spec. So `Lineage` reads the whole chain from the logbooks.
`Needs` spares what their points need of the sources, the sinks and the table log. Their own ledgers, exchanges and files are left as they were.

A layout goes once its successors have run for `input-retention`, or have kept their state after a loss. Its points are deleted first, and its files and topics only then.
It goes as a whole, so Kafka holds the input from its oldest point on until then. The store holds the former state for as long.

## Going back

`Acceptance` tries the former layouts, newest first, if it has no point that is whole in every partition. A refusal changes nothing.

1. The successor writes `Begun`, and fences its writers, as in any acceptance.
2. It writes `Leaving` to its own logbook, and then makes a round trip through its ledger. Every later leader therefore finds that entry, and can only finish what it says. Without this, a deposed leader's late write could undo a layout that had gone on.
3. It writes `Undone` to the former logbook. That cancels `Stopped`, counts as `Begun`, and carries the successor's losses, acceptances and versions.
4. `JobResize.followStore` amends the job's record, and raises its `undone`. Each process starts afresh when that rises, and ignores a record with a lower one.
5. `accept-loss` has been asking again meanwhile, and the former layout's leader finishes the acceptance. That fails the resize and lifts its pause.

Output from before the takeover is compared by ordinal, so lost records are sent again. The undone layouts' counts are 0, so all their output is abandoned and answered anew.
Consumers that ignore the counts see that output twice. We take that over a gap, also when only a sink has lost records.

## Traps

- The former leader goes on sealing until it hears of the takeover. Seals beyond the takeover's ends are left out, and `Undone` names the newest that holds.
- The successor's copies and frontiers lie in shared partitions, validly signed. The acceptance skips a number, which has every source pass over them (`Damage.followsUnknown`). So every bridge copies again, and needs its originals.
- An undone record's bin number means nothing to the former layout. `Withdrawal` goes by its key.
- An incarnation is never given out twice, since its counts stay 0. The logbook has each number (`Numbered`) before the resize's savepoint begins.
- Annexes and bridges' topics stay grown. The next resize reads their added partitions from offset 0, so those are not trimmed while a former layout is kept.
- A former layout lacks the exchanges that later upgrades added. Its points are judged by their own lanes, and it gets those topics in step 4.

## What is left

- A job that 0.5.0 resized has lost its former layout. That release deleted the files and the topics, so no program could go back to them.
- The former layout has the drains, the autopilot and the schedules that it had at the takeover.
