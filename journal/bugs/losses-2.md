# losses-2: a later stage can count twice what a bridge copies again

**Open.** Found by the outside test of accepted losses.

- **How it shows.** One of two home lanes lost its tail under load. Of 66,040 inputs the first stage counted 66,040, and the second 66,061.
- **Why.** An exchange drops repeats by its frontier, and beyond that by their time and cause. The cause holds the copy's offset in its home lane, and the second copy has another, as the simulator shows.
- **What was tried.** No fix. A cause could name the origin instead, but causes also order an exchange's records, so that changes results and needs a rule of its own. It would not help a second copy that gets a later time ([K2-49](K2-49.md)).
- **Test.** `AcceptedLossTest.aLaterStageCountsOnceWhatIsCopiedAgain` is expected to fail.
