# backup-1: a restore passed over the offsets that a loss had freed

- **Found by** the outside test of backups.
- **How it showed.** After `accept-loss --keep-state`, a final savepoint and a restore, 500 new records got no answer.
- **Cause.** A bin that had taken no record since the loss saved a lost offset as its last copy.
- **Fix.** The savepoint's order lists the losses, and the export cuts each bin's offsets by those that came later. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** A savepoint has one more field.
- **Test.** `ReusedOffsetsTest.aSavepointAfterALossCoversNoneOfTheFreedOffsets` and `aLostRecordThatWaitsInASavepointHasNoRepeat`.

## Two rests

**A migrated job's copies.** Below the migration's offset, a bridged lane took its time from the brokers' stamps, also for new copies after a loss. It now takes the bridge's time from the place at which the acceptance has the copies made again.
Acceptances from before format 6 keep the old rule. `--keep-state` still asks for consent, since no bridge makes the copies of 0.1.0 again. `KeptStateTest.newCopiesAtTheirOffsetsHaveTheBridgesTimes` shows it.

**A savepoint of 0.5.0** has no trace of the loss, but the ledgers of its job do. If they show one, and the savepoint covers freed offsets beyond where the bridge goes on, the restore is refused.
The stopped job then writes the savepoint again under this release. `ReusedOffsetsTest.aSavepointThatKnowsNothingOfALossIsRefusedIfItCoversLaterOffsets` shows the check.

A restore under another name may come after the saved job has been deleted, resized or replaced. Without its ledgers no program could tell: a savepoint with a lost offset has the same bytes as one whose bridge had copied that far.
On another Kafka the offsets are not used. `ReusedOffsetsTest.withoutTheLedgersSuchASavepointPassesOverNoRecord` shows two records passed over, and is expected to fail.
