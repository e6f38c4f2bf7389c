# brokers-6: restarted brokers copied for ever while producers wrote

- **Found by** the outside test of the brokers.
- **How it showed.** Two brokers had not started Kafka after 90 s and hundreds of copies.
- **Cause.** `Admission` began again whenever it had copied anything, and a leader with no controller goes on appending.
- **Fix.** It compares each partition once, and repeats only its decision. Whatever is acknowledged later without this broker also keeps Kafka from electing it.
- **Cost.** None.
- **Test.** `LostDiskTest.twoBrokersStartWhileTheThirdIsWrittenToAndOneOfThemHealsADamagedFile`.
