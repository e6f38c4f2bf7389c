# J-18: a source that was made again blocked the recovery of a lost upgrade

- **Found by** a reading of the design.
- **How it showed.** Kafka goes back past an upgrade that added a source, and somebody creates that topic and writes to it first. The job refused it until the operator had deleted it. Nothing was lost.
- **Cause.** Making a lost extension again checked its topics as an upgrade does, which demands that they are empty.
- **Fix.** A source that the lost extension had is taken with its records, if its partitions and settings are right. An added source keeps early records anyway.
- **Cost.** None.
- **Test.** `StoredExtensionsTest.aSourceThatHasBeenMadeAgainKeepsItsRecords`.

## What is left

A topic that a broker creates by itself usually has one partition and its producers' timestamps, and is still refused. We did not let the job correct those.
More partitions would move keys, and without the brokers' stamps nothing orders a key's records across two partitions. With `Partitioning.JAVA`, the earlier records would be rejected.
`StoredExtensionsTest.soDoesOneWithOtherSettings` is expected to fail.
