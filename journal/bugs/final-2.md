# final-2: An old record with a negative timestamp ended the worker

- **Found by** the outside test of the fix of [users-5](users-5.md).
- **How it showed.** A bridged topic had one record of format 1 that was stamped -5. The worker ended, and nothing came out.
- **Cause.** Kafka's builder, which converts such records, throws for a stamp below -1.
- **Fix.** Such a record counts as one with no timestamp.
- **Cost.** None.
- **Test.** `OldFormatsTest.aNegativeStampCountsAsNone`
