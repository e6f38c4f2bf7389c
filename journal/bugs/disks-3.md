# disks-3: some damaged files ended a broker at every start

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** A broker ended at each start after a bad bit in the metadata's snapshot or in `node.id`, or with no `version` in `meta.properties`. Nothing was lost.
- **Cause.** `Triage` took a snapshot's bad batch for its end, and looked for only two keys of the identity.
- **Fix.** A snapshot must be sound to its last byte, and the identity must have a version. Otherwise they are set aside, and the disk heals.
- **Cost.** Each start reads the snapshots once more.
- **Tests.** `DamagedLogTest.aBadBitInASnapshotIsDamage` and `anIdentityWithoutItsVersionIsDamage`.

## A changed `node.id`

It looked like another broker's disk in the wrong place. The disk's own metadata tells them apart, since each broker registers its folders' `directory.id`.
A folder that is registered to another broker is refused untouched, before the broker answers any peer. Any other wrong id is damage, and heals, as it did in the script.
The tests are `DamagedLogTest.aBadBitInTheNodesIdIsDamage` and the two after it.
