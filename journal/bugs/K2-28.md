# K2-28: two brokers that have everything wait for the third

- **Found by** the review of the journal's known defects. K1-28 is the same.
- **How it showed.** With one broker long dead, a restart of another stopped Kafka until a third machine was at hand.
- **Cause.** The two cannot know that they have everything: see [brokers-2](brokers-2.md). So the wait stays, but there was no way to end it.
- **Fix.** The wait names `go-on-without`, with which the two go on.
- **Test.** `LostDiskTest.twoBrokersWaitForTheThirdUntilAnOperatorGoesOnWithoutIt`.
