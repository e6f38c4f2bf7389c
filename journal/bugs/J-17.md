# J-17: a Kafka that was put back hands out producer ids again

**Open.**

- **Found by** the outside check of going back, in which an idempotent producer died of an out-of-order sequence after the second restore.
- **Cause.** The controller counts producer ids in its metadata, which goes back with the disks. A producer that outlives the restore then shares its id with a new one.
- **What was considered.** The disks are as after a plain stop, so only a clock or chance could choose other ids, and that at every start. Kafka gives out 1,000 ids for each request and metadata record, so skipping far enough that way is too slow.
  A leap takes a further patch of Kafka, or a record that we forge in its metadata. Neither would help on another Kafka, and none was built. The manual says to restart producers.
- **Test.** `OpenBrokerBugsTest.aKafkaThatIsPutBackHandsOutNoProducerIdAgain` is expected to fail.
