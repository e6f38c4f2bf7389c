# feeds-4: A bridge of a 0.1.0 job reorders keys when its topic grows from 2 to 4 to 6

**Open.**

- **Found by** the outside test of the fix to [K1-8](K1-8.md).
- **How it showed.** The topic grew from 4 to 6 while the job was stopped. Then 8 of 40 keys came out of order, and `verify` passed. The manual called any multiple of the first number safe.
- **Cause.** `AddedPartitions` holds added partitions behind the lane's own, and never the reverse. From 4 to 6, keys move back to the first partitions, which the lane's bin copies at once.
- **No fix was built.** The manual now asks for a multiple of the present number, which is no fix. Offsets cannot say which way a key has moved, so each side would wait for the other.
- **Left to try.** Merge the lane's own partition with the added ones by timestamp. The bin's cursor would have to wait for the ferry, which runs only once the bin sends, so takeovers and handoffs need a rule.
  Misdated records must not lose the order that offsets give them today. A refusal needs the topic's earlier sizes, which a stopped job does not see.
- **Test.** `OddInputsTest.alsoIfTheKeyMovesBackFromAnAddedPartition` is expected to fail.
