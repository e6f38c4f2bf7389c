# K1-31: A store that was put back just after a move stopped a bin for good

**Open.**

- **Found by** [the outside check](../outside-check.md).
- **How it shows.** The new owner was killed before its first checkpoint, and input was trimmed.
- **Cause.** It is thought to be fixed, but that is not shown.
- **What was tried.** c0518e9 was meant to fix it. The scene passed four times since, but also once before, and was not run for 0.3.0, whose checkpoints are rarer.
- **Test.** None that is expected to fail, since the bug did not show. `DamagedStoreTest.aBinThatHasJustMovedOutlivesItsNewOwnerAndAStoreThatIsPutBack` plays the scene in the simulator, with the real backend and one seed, and passes. It passes with that commit's rule for shared manifests taken out too, even if the restore lasts for ten seconds, so it does not prove the fix.
  `RepairTest.aManifestStaysForABinThatLeftBeforeTheOthersWentOn` fails without the rule. A bin in this state now also has a [reserve](K2-16.md).
