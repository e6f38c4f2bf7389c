# reading-2: input got other shared rows after the table log was emptied

- **Found by** the second reading of the changed tests, which let the simulator's whole run draw losses that reach the job's creation.
- **How it showed.** `JOB.tables` went back to offset 0, and `accept-loss` succeeded. The replay then gave all earlier input the table's newest rows.
- **Cause.** Only the table log said where a table's first load had ended. With an empty log the sequencer loaded the whole topic again, and a first load counts for all earlier times.
- **Fix.** The leader stores each `FirstLoad` in the logbook before it takes effect: its ends with their landmarks, the topic's id, and the id of its rows. A table with no version repeats that load, and later changes keep their times.
  If the rows come out otherwise, the table lacks changes, and is loaded anew or waits for consent as after any other gap.
- **Not chosen.** The ends at the job's creation would leave out what is sent before its first run. A time in place of offsets would go by the producers' clocks. The rows themselves can take 32 MiB, and would not bring back compacted changes.
- **Cost.** One small file, and one write to the store before a job's first table version.
- **Second fix.** A job that first ran under 0.5.0 had no such file. Its leader now makes one from the table log's first update (`FirstUpdate`).
  If the log is lost before that, or had been trimmed, nothing says where the load ended. The table's readers then wait for `accept-gap`, as do those of a restored job whose log is empty.
- **On a real cluster,** with the table log's files removed from the broker, the replay gave a wrong row before the fix and the right ones after it.
- **Test.** `SharedTablesTest.changesKeepTheirTimesAfterTheWholeLogWasLost` and the two cases after it, `WholeRunTest.inputFindsTheRowsOfItsTimeAfterTheTableLogWasEmptied`, and two cases in `TableFeedTest`.
