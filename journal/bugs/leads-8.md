# leads-8: a shared table that fits lost rows

- **Found by.** A reading of the code, and then an outside test of that lead.
- **Symptom.** A topic had once held 40 MiB of rows, and now held 20. 766 of 2,000 events found no row.
- **Cause.** The limit was applied to the running size, during a load too.
- **Fix.** `TableLoad` judges the final size, also when the job is created. A fixed excess would only have moved the bug, so beyond 48 MiB it narrows the range of keys' hashes that it keeps, and reads the topic again for the rest.
- **Cost.** A topic that once held far more is read several times. A topic that is too large is refused only after it has been read.
- **Test.** `TableFeedTest.onlyTheFinalSizeOfALoadCounts`.
