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

## Still open

`Cover` keeps each key that has got a total in the present millisecond, outside the budget. It takes millions of such keys in one bin to fill a heap.
No fix was tried. `CoverTest.theKeysOfACrowdOfTotalsCountAgainstTheBudgetOrAreStored` is expected to fail.
