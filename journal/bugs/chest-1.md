# chest-1: `set-time-back` answered input from stale tables

- **Found by** the outside test of the operator's tools.
- **How it showed.** A row changed during a leap of all clocks. After `set-time-back`, input that had arrived later was answered again with the old row, from a shared and from a keyed table.
- **Cause.** A change with a timestamp in the future counted from when it was read again.
- **Fix.** While a table is made again for the times before the command, such a change counts from the leap's start. A keyed table's bridge finds that time in its rollback.
- **Not chosen.** Keeping the order of changes and input within the leap. All of its input counts at its end, and so sees all of its changes.
- **Cost.** Each bridged record takes one more comparison.
- **Tests.** `KeyedTablesTest.aChangeFromALeapKeepsItsPlaceOnceTimeHasBeenSetBack` and `SharedTablesTest.inputFromAfterALeapSeesItsChangesOnceTimeHasBeenSetBack`.
