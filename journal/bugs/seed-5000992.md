# seed-5000992: a bridge waited for a consent that nobody could give

- **Found by** the simulator. It was in no release.
- **How it showed.** `status` asked for `accept-gap`, which found no gap to accept, and the bridge waited for good.
- **Cause.** Retention moved on just after a consent. One reader of the partition passed the whole as the accepted gap, and another saw the rest as a new one. The leader offers no gap that lies behind the bridge's progress.
- **Fix.** The bridge goes by the same rule, and waits at no gap that it has passed.
- **Test.** `SeedsTest.aBridgeDoesNotWaitAtAGapThatItHasPassed`. It depends on the seed, so later changes may take it past the fault.
