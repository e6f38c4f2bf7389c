# Seed 6213144: kept state lacked a misplaced input whose copy had survived

- **Found by** new seeds of the simulator, at the end of the last checks of 0.6.0.
- **How it showed.** After a loss with `--keep-state`, `KeptStateCounts` found one misplaced input that was still in Kafka and not in the state. We suspected the check, which had erred for [another seed](seed-6002294.md). It was right.
- **Cause.** The times and offsets are those of the seed on 0.6.0.
  1. At 2.9 s, `in-0` goes back to offset 14, and its lane halts.
  2. At 3.5 s, a record for that lane arrives at offset 97 of `in-2`. Its copy lands at offset 22 of `in-0`.
  3. Lane 2 goes on, and its input is trimmed up to offset 105, since this run keeps input for only seconds.
  4. The acceptance has lane 0 pass over all copies since the loss, and has lane 2 forward its records again, from the first that is left. Nobody makes the copy of offset 97 again.

  With the default settings, the loss has to wait a day for its acceptance.
- **Fix.** The rollback records the offset from which each lane forwards again (`kept.forwardedFrom`), and a lane spares every copy of an earlier record. Those have lower origins than any copy that is made again, and lie before it, so no new copy looks like a repeat.
- **Not chosen.** Trimming no input while a loss waits needs no new format. But it depends on the loss being noticed before the next trim, and lets every partition grow meanwhile.
- **What is left.** Nodes of 0.6.0 do not know the field, so it is written only from format 7 on. The seed itself is such a case: its loss comes before its job's format has risen.
- **Test.** `KeptStateTest.aCopyThatCameAfterTheLossCountsThoughItsOriginalHasExpired` failed before the fix. The test after it pins what is left.
