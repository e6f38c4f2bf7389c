# backup-18: a savepoint that could not be sealed never ended

- **Found by** reading the code.
- **How it showed.** In the simulator, a savepoint whose folder had been emptied stayed in `SEALING`, where it keeps any other from beginning.
- **Cause.** The leader tried the manifest again without end.
- **Fix.** The savepoint fails with its reason after a minute, as it does when a worker cannot write.
- **Cost.** After a longer outage of its place, a savepoint has to be taken again.
- **Test.** `SameKafkaTest.aSavepointWhoseManifestCannotBeWrittenFailsAndIsWrittenAgain`.
