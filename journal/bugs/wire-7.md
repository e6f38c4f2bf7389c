# wire-7: producers' clocks reordered a keyed table's changes

- **Found by.** The second outside test of clients and connectors.
- **Symptom.** A row outlived its replacement in the same partition, whose producer was 100 ms behind.
- **Cause.** Changes with producers' timestamps were sorted by those alone.
- **Fix.** `ChangeOrder` has a change wait for its key's earlier one, by up to 10 s. One time for the whole partition, as for brokers' timestamps, would have delayed other keys' prompt changes, so that serves only after a takeover or beyond 50,000 waiting keys. With no limit, a shuffled history would no longer count by its timestamps.
- **Cost.** One map entry for each change of a keyed table. A producer's clock that is over 10 s off can still reorder a key, which `KeyedTableTest.soDoesOneAfterAClockThatIsFarAhead` shows.
- **Test.** `KeyedTablesTest.aProducersSlowClockReordersNoKeyAndDelaysNoOther` and `KeyedTableTest.aChangeFromASlowerClockStillReplacesTheOneBefore`.
