# K1-8: A bridge of a 0.1.0 job can leave out rejects, or reorder a key

**Open.**

- **Found by** reading the manual and the journal.
- **How it shows.** If the originals of a 0.1.0 worker's last rejects are removed, as many later rejects are never sent. And while such a job's bridge is behind, a key's records in an added partition can overtake its older ones.
- **Cause.** Those rejects have no offset, so [a successor only counts them](../source-time.md). Such a job's partitions are copied each by itself, and are not merged.
- **What was tried.** Only reading. More partitions also move keys between the first ones, so holding back the added ones would not be enough. It takes a merge across lanes that have different owners,
  which is the bridge of format 2, and would change the job's times. A job that is created anew has it.
- **Test.** `OddInputsTest.aJobOfTheFirstFormatKeepsAKeysOrderAcrossAnAddedPartition` is expected to fail. It shows the order. The rejects that are left out have no test.
