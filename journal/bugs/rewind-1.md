# rewind-1: after an undone resize, `verify` failed right output as doubled

- **Found by** the outside test of going back past a resize.
- **How it showed.** A job was resized, Kafka lost its table log, and `accept-loss` undid the resize. All output that stood was right, but `verify` exited with 1 and 52 findings such as "#0 repeats #0".
- **Cause.** `verify` never read the incarnation in a record's header. It took the undone layout's records, whose ordinals begin at 0 again, for those of the layout that the job had gone back to.
- **Fix.** It reads from the logbook which incarnations have been undone, by a resize's undoing or a restore's, and compares none of their records. Those are the incarnations whose counts tell consumers that nothing stands. Such a record never stands in for one that is due, and a record of any other incarnation is judged as before. In a compacted sink, an undone record must not leave its key with a wrong value.
- **Cost.** None for a job. `verify` does not check what an undone layout computed.
- **Tests.** `AfterLossTest.anUndoneLayoutsOutputIsAbandoned` and `anUndoneLayoutExcusesNothingElse`, and `CompactedOutputTest.anUndoneLayoutsValueMustNotStayTheLastOfItsKey`
