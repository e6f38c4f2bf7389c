# topics-2: a table that was loaded first ended with replaced and deleted rows

- **Found by.** The outside test of topics and connectors.
- **Symptom.** After its topic had gained partitions, 35 of 200 replaced rows had their old value, and 13 of 100 deleted ones were back.
- **Cause.** All loaded rows wait for one millisecond, within which copies go by their partitions' numbers.
- **Fix.** The ferry first takes its lanes to that millisecond, and then copies the rows in the order of the partitions' next timestamps. Each counts as it comes. A timestamp in each copy's cause was weighed, but that needs new forms of copies, checkpoints and savepoints.
- **Failed attempt.** A successor at first took that early time for an outage, and rested for 5 s after each move (`SharedTablesTest.aMoveJustAfterATablesLoadIsNoOutage`).
- **Cost.** The load goes one record at a time, and waits for every partition. A table that 0.5.0 has loaded keeps its rows until it is loaded again.
- **Test.** `KeyedTablesTest.aLoadedRowIsTheLatestOfAllPartitions` and `TopicHistoriesTest`.
