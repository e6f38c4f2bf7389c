# wire-7: producers' clocks reordered a keyed table's changes

- **Found by.** The second outside test of clients and connectors.
- **Symptom.** A row outlived its replacement in the same partition, whose producer was 100 ms behind.
- **Cause.** Changes with producers' timestamps were sorted by those alone.
- **First fix.** A change waited for its key's earlier one, by up to 10 s. Without that limit, one record that was dated ahead would have delayed its whole partition after each takeover, since a ferry has no state for each key.
- **Fix.** That wait is gone. Each change counts at its own time and carries its place in the topic (`ChangePlace`). A join remembers a change that may have overtaken another, for as long as that one can still come, and then drops it (`LatestRows`). This begins with the sixth rules.
- **Cost.** One more read of state for each change in each join, and a cell and a timer for one whose timestamp steps back. A history whose timestamps are shuffled within a key and a partition now ends with the row at the last offset.
- **Test.** `KeyedTableTest.soDoesOneAfterAClockThatIsFarAhead`, `aDeletionOutlastsTheRowThatItHasOvertakenAndLeavesNoState`, and `KeyedTablesTest.aRowFromAClockFarAheadStaysReplacedThroughATakeover`.
