# page-8: a scheduled rebalance got credit for another's steps

- **Found by** the test of the dashboard in a browser.
- **How it showed.** A plan that was still scheduled had "4 of 23 steps done".
- **Cause.** A step ended as soon as any plan had brought its bins to its destination.
- **Fix.** Such a step waits for its plan's start, as that of a scheduled move already did.
- **Cost.** The plan stays pending until its time, even if it has nothing left to move.
- **Previews.** Another plan's preview did not mention the scheduled one. It now names each among its warnings, which commands and the dashboard show.
- **Test.** `ScheduledPlanTest`
