# K2-28: two brokers that have everything wait for the third

- **Found by** the review of the journal's known defects. K1-28 is the same.
- **How it showed.** With one broker long dead, a restart of another stopped Kafka until a third machine was at hand.
- **Cause.** The two cannot know that they have everything: see [brokers-2](brokers-2.md). So the wait stays, but there was no way to end it.
- **Fix.** The wait names `go-on-without`, with which the two go on.
- **Test.** `LostDiskTest.twoBrokersWaitForTheThirdUntilAnOperatorGoesOnWithoutIt`.

## Why the wait stays

Let C be away, and let A restart beside B. In a second history, B is cut off for a while, C comes back and acknowledges a record with A, and then C stops and A starts on a copy of its disk from before.
A and B have the same disks and memories in both, if B was cut off in the first too. To go on in the first is therefore to lose a record to one old disk in the second. The same holds for [brokers-5](brokers-5.md).
A B that had A's heartbeats until A's process ended could vouch for it. That narrower case was not built, since a closed connection does not prove that the process ended.
