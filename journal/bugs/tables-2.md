# tables-2: a keyed table keeps a row whose change cannot be decoded

- **Found by.** A reading of the code during the fix of [J-8](J-8.md).
- **Symptom.** The change goes to the rejects, and later events are joined with the row before it.
- **Cause.** The table's bridge rejects it as any bad record, so the joins never hear of it.
- **Fix.** From the sixth rules on, the table's source follows each reject with a `RejectedChange` for its key. The joins give up the row, and reject the values that look it up until the next change.
- **The same mistake.** A change of over 4 MiB is copied without its key, so no join could be told. The bridge now waits at it for `accept-gap`, as a shared table does.
- **Not chosen.** A codec that turns its failure into a value needs no change to the engine. But the change would have left no reject, and a row that fails while it is encoded would have stayed stale.
- **Cost.** One more read of state for a value that finds no row, and one more removal for each deletion.
- **Test.** `KeyedTableTest.noEventGetsARowThatAnUnreadableChangeHasReplaced` and `KeyedTablesTest.noEventGetsTheRowBeforeAChangeThatIsUnreadableOrTooLarge`.
