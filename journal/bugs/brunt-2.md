# brunt-2: rejections were taken back though the right disk had been put back

- **Found by** the outside test of the fixes for lost records. The fix for [ledger-1](ledger-1.md) had caused it.
- **How it showed.** An input was rejected for a passing cause and sent again. Kafka started on an old disk, and then got the right one back. After `accept-loss` the input counted twice, and the output after it was replaced.
- **Cause.** `StaleDecisions` went by the losses that had been seen, and did not ask whether the records were still missing.
- **Fix.** It goes by `Damage.stillMissing`, which leaves out each loss whose batch is there again.
- **Cost.** An acceptance reads one batch for each loss. If input is really lost, the replay still tries every rejection since the restore point again, so a reject that was sent again can then count twice.
- **Test.** `StaleDecisionsTest.soItDoesOnceTheRightDiskIsBack`.
