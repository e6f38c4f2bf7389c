# reading-2: input gets other shared rows after the table log was emptied

- **Found by** the second reading of the changed tests, which let the simulator's whole run draw losses that reach the job's creation. It is open, and was not tried on a real cluster.
- **How it shows.** `JOB.tables` goes back to offset 0, and `accept-loss` succeeds. Output that stands then differs from the model's, from its key's first record on. It showed in 1 of 32 seeds with that event alone, and in one with a resize.
- **Cause.** Not traced. Both runs had an emptied table log, and the job mixes a shared table's rows into each output. We suspect that the table is then loaded as at a first start, so that the replay gets its newest rows.
- **Test.** `WholeRunTest.inputFindsTheRowsOfItsTimeAfterTheTableLogWasEmptied` is expected to fail.
