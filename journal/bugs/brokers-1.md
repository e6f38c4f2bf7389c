# brokers-1: a power cut left a producer's transaction open for good

- **Found by** the outside test of the brokers, with ext4 images whose unsynced writes were dropped.
- **How it showed.** One to three lanes never gave output again, and two committed transactions were applied in part.
- **Cause.** Only the job's topics were synced. A transaction's records outlasted the cut, and its state in `__transaction_state` did not, so nobody ended it.
- **Fix.** The brokers sync every topic by default, which also covers consumers' offsets and bridged topics. The pulse and `replicated` topics turn it off by name.
  A transaction that is already stuck is not ended automatically, since it may be committed in other partitions.
- **Cost.** Each step of a transaction, each commit of offsets, and each append to a topic with no setting waits for a sync. So do the pulse and `replicated` topics of
  existing jobs, until they are given `flush.messages`. This was not timed.
- **Test.** `PlainTopicTest.everyAppendIsSynced`. The script that found it passed three times in three.

## On another Kafka

No program can end such a transaction rightly. Let a producer write to a synced topic, and let the power fail before `__transaction_state` is synced. In one history the producer was told that it had committed, and in the other it had aborted.
No marker was written in either, so the disks are the same. To commit is wrong in the second, and to abort loses confirmed input in the first. The lane waits, and `status` names the partition (`WithheldInputTest`).
