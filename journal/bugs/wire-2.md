# wire-2: a misdated record in a bridge's history counted in 1970

- **Found by.** The second outside test of clients and connectors.
- **Symptom.** Ten events that were stamped two hours ahead found no rows in a table that is loaded first.
- **Cause.** A record with no usable timestamp counts at its lane's time, and was copied before that time had begun.
- **Fix.** At such a record, a ferry whose time has not begun first scans the rest of the topic and takes its lanes to the start of that history.
- **Cost.** One more reading of a short history.
- **Test.** `FerryTest.aMisdatedRecordOfHistoryWaitsUntilTimeHasBegun`.
