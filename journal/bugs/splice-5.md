# splice-5: a restored job's first rejects always stand

A restored job's lanes start one millisecond before the savepoint's time, and records with no key are rejected with that time.
The job normally tells its own output from its predecessor's by offset. Once the topic of rejects may have gone back to before the restore, it has to go by time, so those rejects pass for the predecessor's.

If Kafka then loses their input, they are not listed as abandoned. No state and no other output depends on them.

It was found by reading `OutputStart`, as what remained of [splice-2](splice-2.md). The cause is that a record's owner was inferred, and in three ways:
`SinkScan` went by time, `Withdrawal` by offset and time, and `SinkPrints` took every record for its own.

## The fix

A sink's `tw` header ends with the incarnation, and the counts name it. `OutputStart.includes` is the one test of a record's owner, for those three and for `UnreplayedOutput`.
A job's first incarnation writes none, so its output does not change. Release 0.5.0 ignores the added byte in a sink. It would not in an exchange, which needs none since no two layouts share one.
A layout that 0.5.0 began has unmarked output already, so it stays unmarked and keeps the rule of offsets and times until its next resize or restore.

It costs one comparison for each output, and one byte in a job that was resized or restored.

`InheritedSinksTest.aRestoredJobCountsARejectFromJustBeforeItsTime` shows it when the rejects go back.
