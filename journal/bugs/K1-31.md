# K1-31: A store that was put back just after a move stopped a bin for good

- **Found by** [the outside check](../outside-check.md).
- **How it showed.** The new owner was killed before its first checkpoint, and input was trimmed. The old owner repaired the pack, but neither manifest.
- **Cause.** The bins of a checkpoint share its manifest. Those that stayed deleted it from the old owner's disk two checkpoints later, while it was still current for the bin that had left.
- **Fix.** c0518e9 keeps a manifest as a spare file if any of its bins has left.
- **Failed attempt at a test.** `DamagedStoreTest.aBinThatHasJustMovedOutlivesItsNewOwnerAndAStoreThatIsPutBack` passes without the fix, since it puts the store back before the other bins have gone on.
- **Cost.** The manifest stays on the disk for some minutes more.
- **Tests.** `MovedBinTest` keeps the new owner from the store while the other bins take three checkpoints. Without the fix, the moved bin gives no more output. `RepairTest.aManifestStaysForABinThatLeftBeforeTheOthersWentOn` covers the rule alone.
