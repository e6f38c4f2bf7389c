# leads-9: a restored job dropped new records that had no key

- **Found by** reading the code, and then shown from outside.
- **How it showed.** After a restore and a loss, 100 records without a key got no reject.
- **Cause.** They lay below the offset up to which the former job had rejected such records.
- **Fix.** That offset is cut by the losses, from the sixth rules on. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** None.
- **Test.** `ReusedOffsetsTest.aSourceRejectsRecordsWhereTheFormerJobHadRejectedOthers`.
