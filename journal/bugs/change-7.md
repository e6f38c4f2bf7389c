# change-7: a bridge dated earlier records by a later version

- **Found by.** The outside test of upgrades.
- **Symptom.** 98 records from before an upgrade to arrival time were read after it, and got the new version and a time over 20 s late.
- **Cause.** The bridge took the declaration of the version that had begun by the clock.
- **Fix.** Own timestamps stay in force until the ledger shows that the bridge's time has reached the next version's. The ferry's own time would not do: its successor could go back to the old declaration, and reject fresh records as late.
- **Failed attempt.** The first fix took versions' times to ascend. An upgrade can overtake one that is planned for later, and the bridge then held its time for good. The simulator's seeds 216, 1047 and 1068 showed that.
- **Cost.** The new declaration begins later, by the old lateness and any backlog.
- **Test.** `BridgeLaneTest.recordsFromBeforeAnUpgradeKeepTheDeclarationOfTheirTime`.
