# upkeep-2: a changed savepoint hid a change of code from the restore

- **Found by** the outside test of the operator's tools.
- **How it showed.** `savepoint write --from` took code with a keyless bridge in place of a keyed one. The restore then counted 268 of 1,330 inputs twice, and lost 53.
- **Cause.** The new code becomes the savepoint's, so the restore compared it with itself.
- **Fix.** The command refuses code that differs in anything that a restore learns from the former code (`Handover.termsOf`). The copy also keeps a pending upgrade, so that the restore names it.
- **Cost.** Such a change has to be made by the restore.
- **Test.** `JobRestoreTest.aChangedSavepointCannotHideFromARestoreHowItsTopicsWereUsed`.
