# migrate-1: `verify` fails a migrated job whose past rested on the old codecs

- **Found by** migrating a job of the real 0.1.0 that had two jars, with a private field made `transient` in the second.
- **How it shows.** The job's outputs were right. `verify` expected every input of the second version to be rejected, with "the stored value has 'visits', which its class lacks". It also fails after `--accept-changes`.
- **Cause.** `verify` runs from the job's start, and only today's codecs are left. With them the first version stores a field that it never stored.
- **What was done.** Workers could have met the same between their checkpoints and a later version, so `migrate` refuses that case. A failed `verify` of a migrated job points to the manual.
- **What would end it.** `verify` could start from the state at the migration, which takes a savepoint.
- **Test.** `FirstReleaseTest.aRunFromTheStartGetsPastAnOldUpgradeThatDroppedAPrivateField` is expected to fail.

**Ended in 0.5.0.** `verify --from` starts from a savepoint that was taken after the migration. `SavedStartTest` has this very upgrade, and fails it without the savepoint.

**A worker had the same fault,** found later by reading. A bin with a damaged checkpoint fell back to an older one, or to the job's start, and computed that past with today's codecs. Outputs of 0.1.0 have no digests, so nothing would have noticed a difference.
Such a bin now waits for a repair (`MigratedFallbackTest`).
