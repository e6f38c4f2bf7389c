# What `verify` says after a loss, and about brokers' timestamps

`verify` failed for good after any accepted loss, though a job that has gone back equals a run over the input that is left.
And [a second reading](replaced-tests.md) found that it passed bridged times which the manual does not allow.

## After going back

The reference passes over the copies and frontiers that the ledger's rollbacks name. That rule is the engine's own, but a mistake in it would show:
the copies that count are compared with the surviving originals, and later stages get the reference's own records.

| Option for the sinks | Verdict |
|---|---|
| Skip the listed offsets | No. The list also covers records that stand, and those are the likeliest to be wrong. |
| Read each sink twice, first to find what is replaced | Not built. It needs little memory, but a replay that is still running replaces records between the readings. |
| Keep each listed record until the end, and settle all others at once | Chosen (`StandingOutput`). Memory grows with the list. |

The bins' counts are checked too, since consumers go by them. One that covers an abandoned record fails, and so does one that abandons a right record in the list.

Three checks of ownership are weaker for the time before a rollback. A tenure that it ended has no upper bound, since the next cut is that of the replay.
A generation may be unknown if the lane's ledger has lost records. And a handoff may lack its record in a lane whose derived records were made again.
That excuse once covered all earlier handoffs. It now covers only those that were agreed for, or ended at, the lane's time at the restore point or later. `verify` takes that time from the lane's own records.

After `--keep-state` there is no reference, and both 0 and 1 would be false answers, so the exit code is 3. Its JSON has no `findings`, which a script could take for a pass.
`set-time-back` gets the same answer, although a reference could be built for it from the rollbacks' ceilings.

## Brokers' timestamps

A copy may have the time of the record before it, which often went to another lane. Reading that lane's copy would be simplest, but two ferries can judge one timestamp differently.
`AppendOrderCheck` instead follows the manual's rule through the records in between, with the set of times that each may have.

No log says when the bridge read a record. It was surely not ahead if it is within 5 s of a time that the bridge had announced, or over 5 s older than its copy.
The second test would wrongly fail a record from a fast clock whose copy then took over 10 s to be appended. Without it, any misdated history would pass.

The first version passed 2 of the 14 wrong cases in `AppendOrderCheckTest`. It knew no bound before a lane's first copy, and now takes the lane's first record.
