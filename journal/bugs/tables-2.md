# tables-2: a keyed table keeps a row whose change cannot be decoded

- **Found by.** A reading of the code during the fix of [J-8](J-8.md).
- **Symptom.** The change goes to the rejects, and later events are joined with the row before it.
- **Cause.** The table's bridge rejects it as any bad record, so the joins never hear of it.
- **Still open.** No fix has been tried. The joins would have to store a mark for the key, and reject the events that meet it.
- **Test.** `KeyedTableTest.noEventGetsARowThatAnUnreadableChangeHasReplaced`, which is expected to fail.
