# vault-2: a transactional librdkafka producer cannot write after a refused batch

- **Found by** the outside test of the fixes to backups and brokers. It is open, and 0.5.0 has it too.
- **How it shows.** Tidewater's broker refuses a record for good, and the producer aborts. Its next transaction gets "not the leader" until it times out.
- **Likely cause.** The producer goes on with a gap in its sequence. `SequenceGaps` and `FirstBatches` answer so that it never takes a new epoch. A fix must not bring [K2-7](K2-7.md) back.
- **Test.** `SequenceGapsTest` is expected to fail. It shows the broker's half.
