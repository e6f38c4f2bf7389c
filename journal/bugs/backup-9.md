# backup-9: `delete` on a clone emptied the original's store

- **Found by** the outside test of backups.
- **How it showed.** A clone of the brokers that shared the store was shut out. Deleting it removed every file of the running original.
- **Cause.** The command took the job's id in the store for proof, and a clone has the same id.
- **Fix.** `StoreToken` looks for the token of `StoreHold` in this Kafka's ledger before anything is deleted. The store now goes before the topics, so a deletion that was cut short still has its proof.
- **Cost.** A job whose Kafka has gone back, or whose ledger is gone, needs `--keep-store`, and its store is then removed by hand.
- **Test.** `JobDeletionTest`
