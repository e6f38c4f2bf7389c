# tools-1: A repair brought back state of an abandoned history

- **Found by** the outside test of the operator's tools.
- **How it showed.** Kafka and the store were restored together, and the store later lost a checkpoint. A worker put back its own of the same name from before the restore, and counts were 31 for 23.
- **Cause.** A restored Kafka gives out the same producer ids again, and each writer's sequence numbers began at 1.
- **Fix.** They begin at the wall clock in microseconds, so two histories share no name. A checksum of the manifest in the ledger would have refused the repair, but left one history free to overwrite the files of the other.
- **Cost.** Longer names, in the same format. Checkpoints that earlier releases wrote keep their short names until they are replaced.
- **Test.** `CheckpointerTest`
