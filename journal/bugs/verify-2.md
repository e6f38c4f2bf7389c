# verify-2: `verify --follow` failed a job in which an input was skipped meanwhile

- **Found by** a comparison of the manual with the code. An earlier manual had named this limit, and no fix had ended it.
- **How it showed.** In a unit test only: the verdict listed differences, although the output was right.
- **Cause.** The reference reads the ledgers' decisions when it begins, and again only if an input fails for it too. It gets through an input that is stuck only on a sick worker, long before anybody skips that.
- **Fix.** If all findings are differences, and a lane has rejected an input by a decision since its reference began, `verify` says that it cannot judge. A new check knows the decision.
- **Cost.** A real difference in such a run shows only in the next.
- **Test.** `RecordedDecisionsTest.rejectsThatWereDecidedDuringTheCheckAreNoFaultOfTheJob`
