# logic-12: puts that replaced each other all counted against the limit

- **Found by** the outside test of users' jobs.
- **How it showed.** One upload of 21,600 fixes into a sliding window was rejected, although it changed 34 kB.
- **Cause.** An input's changes are appended to a buffer, and the limit went by that buffer.
- **Fix.** Once the changes pass 1 MiB, and whenever they have grown by an eighth, cells and windows drop the replaced ones, and `ChangeRoom` judges the rest. The reference subtracts a replaced value. It needs no new rules, since such a rejection is recorded in the ledger.
- **Cost.** A call can pass the limit by an eighth before it is stopped. Looking for the earlier put at every put was rejected, since every event would pay.
- **Test.** `LargeInputsTest.putsThatReplaceEachOtherCountOnce` and `soDoAWindowsTotals`
