# backup-1: a restore passed over the offsets that a loss had freed

- **Found by** the outside test of backups.
- **How it showed.** After `accept-loss --keep-state`, a final savepoint and a restore, 500 new records got no answer.
- **Cause.** A bin that had taken no record since the loss saved a lost offset as its last copy.
- **Fix.** The savepoint's order lists the losses, and the export cuts each bin's offsets by those that came later. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** A savepoint has one more field.
- **Test.** `ReusedOffsetsTest.aSavepointAfterALossCoversNoneOfTheFreedOffsets` and `aLostRecordThatWaitsInASavepointHasNoRepeat`.
