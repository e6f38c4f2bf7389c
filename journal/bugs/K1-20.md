# K1-20: a crowd of one millisecond is not bounded

- **Found by** a review of the documented limits.
- **Cause.** All of a bin's timers or waiting records of one millisecond are on the heap while they are sorted and applied. Two workers once ended
  without a word, and a full heap is the inferred cause.
- **Still open.** [Repeats of a timer](jobs-18.md) no longer count. A true crowd needs a sort on disk, which was not tried.
- **Test.** `LargeInputsTest.aCrowdOfOneMillisecondStaysWithinTheAgendasBudget` is expected to fail.
