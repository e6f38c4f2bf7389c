# K1-20: a crowd of one millisecond was not bounded

- **Found by** a review of the documented limits.
- **Cause.** All of a bin's timers or exchange records of one millisecond were on the heap while they were sorted and applied. Entries that were due
  within a second could not be spilled either. Two workers once ended without a word, and a full heap is the inferred cause.
- **Fix.** The portions in which a source's events came back now serve every kind of entry. A page has a `Floor`, in the order in which entries apply.
  A crowd that overdraws the budget is sorted and written back, and its pages are then merged as it is worked off. A `Cover` lasts through all
  portions. Entries that are due soon are spilled once the budget is overdrawn by half, unless their turn may have begun. No format or result changes.
- **Ruled out, by reasoning.** Sorting at every spill, and exact floors for all pages, would cost time and heap in jobs that have no such crowd.
- **Cost.** Events no longer pass due timers that overdraw the budget by a quarter, but wait for them. Such a crowd is rewritten several times.
- **Test.** `LargeInputsTest.aCrowdOfOneMillisecondStaysWithinTheAgendasBudget` and its sibling, `PortionsTest` and `CoverTest`. `sim/shrink` now has
  portions of 60 bytes.

## The keys that have got a total

- **Cause.** `Cover` kept each of them on the heap until its millisecond was over, outside the budget.
- **Fix.** `BoundedCover` borrows that heap from the budget. What does not fit goes to 65,536 buckets among the bin's cells, which are removed with the millisecond's last entry. No checkpoint holds them, so no format changes.
- **Ruled out, by reasoning.** With a cell for each key, removing them would need a list of the keys. A hash in the place of the key could drop a record that is no repeat.
- **Cost.** Beyond the budget, each record of that millisecond reads a cell, and each total writes one.
- **Test.** `CoverTest`. 400 seeds of `sim/shrink` passed with two thirds of the keys forced into buckets, and with an assertion that no checkpoint meets a cover.
