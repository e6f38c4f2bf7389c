# feeds-4: A bridge of a 0.1.0 job reordered keys when its topic grew from 2 to 4 to 6

**Open** for timestamps that go back, and for the seconds before the bridge hears of the growth.

- **Found by** the outside test of the fix to [K1-8](K1-8.md).
- **How it showed.** The topic grew from 4 to 6 while the job was stopped. Then 8 of 40 keys came out of order, and `verify` passed.
- **Cause.** `AddedPartitions` holds added partitions behind the lane's own, and never the reverse. From 4 to 6, keys move back to the first partitions, which the lane's bin copied at once.
- **Fix.** Once the topic has more than doubled, offsets cannot say which way a key has moved, so the ferry merges the lane's own partition with the added ones by timestamp.
  The bin reads only as far as the ledger shows the ferry to have come. Its copies are then repeats, so takeovers and handoffs need no new rule, and it still sends the rejects.
- **Cost.** In such a topic, the first partitions are copied twice, their records wait for idle partitions, and their rejects wait about a second. Nothing is copied while a node runs 0.1.0.
  K1-8's fix alone kept the order in a single growth from 1 to 3 or more whatever the timestamps were, and now they count. No release had that fix.
- **What is left.** Timestamps that go back across the growth reorder a key, as in a new job. So can a producer that uses the new size in the 5 s before the bridge hears of it.
- **Rejected.** Merging from the first growth on would close those seconds, but a topic that has only doubled would then depend on timestamps too. A refusal needs the topic's earlier sizes, which a stopped job does not see.
- **Tests.** `GrownTopicTest`. Its `norInOneThatHasGrownFurther` and `OddInputsTest.alsoIfTheKeyMovesBackBeforeTheBridgeHearsOfTheGrowth` are expected to fail.
