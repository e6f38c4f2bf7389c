# J-25, J-27, J-28 and J-30: what a writer of a job's topics or savepoints can do

**Open.** They were found by a reading of the manual, and no fix was attempted, since each needs a new feature. [Security](../../docs/security.md) says whom to give which right.

| Id | What happens | What would end it | Test |
|---|---|---|---|
| J-25 | A producer's open transaction holds up its lane. | Nothing can while it is open. Later input of a key cannot be answered in order until it is known whether the earlier counts. For an input that loops, see [K1-38](K1-38.md). | None, since waiting is the right behaviour |
| J-27 | A restore and `savepoint dump` run the jar that a savepoint holds. | A signature by a key that lies outside the savepoint. A restore has to work when all else is lost, so the operator would have to keep that key. | None, since nothing yet tells a trusted savepoint from another |
| J-28 | A ledger's records are not signed, so any producer with Write on it can make a decision. | Signatures by a secret that Read on the job's topics does not give away. Every node would need that secret, in a new format. | `ForeignLedgerRecordTest` |
| J-30 | Dropped state stays in the store until the job starts from a savepoint, and no command erases a key. | Merges that know the versions, and a rule for the restore points from before the drop. | `UpgradedStateTest.aDroppedStateLeavesNoCells` |
