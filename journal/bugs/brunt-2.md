# brunt-2: rejections were taken back though the right disk had been put back

- **Found by** the outside test of the fixes for lost records. The fix for [ledger-1](ledger-1.md) had caused it.
- **How it showed.** An input was rejected for a passing cause and sent again. Kafka started on an old disk, and then got the right one back. After `accept-loss` the input counted twice, and the output after it was replaced.
- **Cause.** `StaleDecisions` went by the losses that had been seen, and did not ask whether the records were still missing.
- **Fix.** It goes by `Damage.stillMissing`, which leaves out each loss whose batch is there again.
- **Cost.** An acceptance reads one batch for each loss.
- **Test.** `StaleDecisionsTest.soItDoesOnceTheRightDiskIsBack`.

## Input that is really lost

- **Found by** reading, and then shown in the simulator. The replay tried every rejection since the point's checkpoints again, even if only much later input was lost. A reject that had been sent again then counted twice.
- **Cause.** Nothing recorded which input a decision could rest on.
- **Fix.** Each seal names every lane's latest decision from before it asked the partitions. The newest seal whose input is whole vouches for those and all earlier ones, and they stay. The newest 32 seals that were the first to name a decision are not thinned out.
- **Options not built.** Keeping every rejected event would bring [ledger-1](ledger-1.md) back. A search for the second copy would miss one that was mended before it was sent, or that was lost and is then sent a third time.
- **Cost.** A seal has one more field, which release 0.5.0 ignores, and the store holds up to 32 more seals.
- **If no whole seal lies between the rejection and the loss,** an event of a source that is read directly still stays rejected if it has survived with all before it.
  For that, its partition must be the only one of the source with a loss, the loss must end after it, and its batch must have the stamp that the decision names. A record that took its offset has a later stamp. An acceptance reads one batch for each such decision.
- **Still open** in that window for any other decision. Seals come about every two seconds in a small job. The reject is then abandoned output, and its input is tried again.
  With several partitions no program can do better, since a lost record of another partition may or may not have come before that input and made it fail. With one partition, the decision on a timer, a bridge's copy or an exchange's record names no offset of the lost partition. No fix was tried for those.
- **Tests.** `StaleDecisionsTest.aRejectThatWasSentAgainCountsOnceIfOnlyLaterInputIsLost`. `alsoIfTheLossBeginsBeforeTheNextSeal` and `anEventBehindAHoleIsTriedAgain` cover the window. `alsoIfALaterStageHadRejectedIt` is expected to fail.
