# disks-3: some damaged files ended a broker at every start

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** A broker ended at each start after a bad bit in the metadata's snapshot or in `node.id`, or with no `version` in `meta.properties`. Nothing was lost.
- **Cause.** `Triage` took a snapshot's bad batch for its end, and looked for only two keys of the identity.
- **Fix.** A snapshot must be sound to its last byte, and the identity must have a version. Otherwise they are set aside, and the disk heals.
- **Cost.** Each start reads the snapshots once more.
- **Tests.** `DamagedLogTest.aBadBitInASnapshotIsDamage` and `anIdentityWithoutItsVersionIsDamage`.

## Still open

A changed `node.id` still ends the broker, until it is corrected or the folder is emptied. It looks like another broker's disk mounted in the wrong place, which must not be taken over. No fix was tried.
`DamagedLogTest.aBadBitInTheNodesIdIsDamage` is expected to fail.
