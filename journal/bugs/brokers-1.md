# brokers-1: a power cut left a producer's transaction open for good

- **Found by** the outside test of the brokers, with ext4 images whose unsynced writes were dropped.
- **How it showed.** One to three lanes never gave output again, and two committed transactions were applied in part.
- **Cause.** Only the job's topics were synced. A transaction's records outlasted the cut, and its state in `__transaction_state` did not, so nobody ended it.
- **Fix.** The brokers sync every topic by default, which also covers consumers' offsets and bridged topics. The pulse and `replicated` topics turn it off by name.
  A transaction that is already stuck is not ended automatically, since it may be committed in other partitions.
- **Cost.** Each step of a transaction, each commit of offsets, and each append to a topic with no setting waits for a sync. So do the pulse and `replicated` topics of
  existing jobs, until they are given `flush.messages`. This was not timed.
- **Test.** `PlainTopicTest.everyAppendIsSynced`. The script that found it passed three times in three.
