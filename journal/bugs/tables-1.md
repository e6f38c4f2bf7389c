# tables-1: a savepoint could lose a bridge's records

- **Found by.** The simulator, in seed 2380 of the tables' job with savepoints.
- **Symptom.** A savepoint counted two changes of a keyed table as covered, although their copies lay beyond its cut. A restore would have skipped them.
- **Cause.** A savepoint fails if its cut lies before the ends that the bridge's lanes had when it began. An outdated leader gave a low end, which hid that.
- **Fix.** Those ends are proved.
- **Cost.** A savepoint of a job with a bridge waits while a replica that is in sync does not answer.
- **Test.** `SharedTablesTest.aSavepointCoversNoCopyThatLiesBeyondItsCut`.
