# losses-2: a later stage counted twice what a bridge copied again

- **Found by** the outside test of accepted losses.
- **How it showed.** One of two home lanes lost its tail under load. Of 66,040 inputs the first stage counted 66,040, and the second 66,061.
- **Cause.** An exchange drops repeats by its frontier, and beyond that by their time and cause. The cause holds the copy's offset in its home lane, and the second copy has another.
- **Fix.** The last checkpoint of [late-3](late-3.md). Where there is none, the sender's scan notes the records that the exchange has yet to apply, and its replay leaves out those with the same time, key and content (`WaitingRecords`).
- **Not built.** A cause that names the origin would change the order of a key's records within a millisecond.
- **Cost.** About 200 bytes of heap for each such record, outside the budgets, for up to 100,000 in a scan.
- **What is left** needs the owner to have ended: a second copy with another time, as in [K2-49](K2-49.md), or a bin that changes hands again before the exchange has passed those records.
- **Test.** `AcceptedLossTest.aLaterStageCountsOnceWhatIsCopiedAgain`. The script passes, also with the workers killed.

**Ended in 0.5.0** by [going back](../going-back.md). Later stages go back too, and pass over what was sent after the seal. `WaitingRecords` is gone.
