# leads-3: keeping state skipped new bridged records

- **Found by** reading the code, and then shown from outside.
- **How it showed.** A job began at offset 1,000, and the topic went back to 500. Of 600 new records, 500 got no answer.
- **Cause.** A ferry that copies everything again began at the job's first offset.
- **Fix.** That offset is cut by the losses. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** None.
- **Test.** `ReusedOffsetsTest.aBridgeThatCopiesAllAgainBeginsBeforeTheJobsFirstOffset`.
