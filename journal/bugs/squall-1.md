# squall-1, squall-2 and squall-4: a move or a restore changed a keyed table's rows

- **Found by** an outside check of clients' records.
- **How it showed.** After a move, one key's prompt changes waited for another's timestamp (1). After a restore (2) or a move (4), a replaced row came back for good.
- **Cause.** Only the ferry's memory knew which keys had changes waiting.
- **Fix.** That of [wire-7](wire-7.md), which also has the cost. The joins' state now decides, and it moves and is saved like any other. A restored job assumes for an hour that any change may have overtaken a saved one.
- **Test.** `KeyedTablesTest.aRowFromAClockFarAheadStaysReplacedThroughATakeover` and `AnotherKafkaTest.aSavedChangeThatIsDatedAheadReplacesNoLaterOne`.
