# K2-25: Uploads to a slow store may never finish

**Open.** K1-30 is the same bug.

- **Found by** [the outside check](../outside-check.md) on 11 machines, where every upload timed out and no checkpoint completed.
- **Cause.** A write that times out starts again, and its time-out stops growing.
- **What was tried.** The time-out was made to [rise from 15 s to 2 minutes](../slow-store.md#writes-that-never-finish). No fix was tried for 0.4.0: with no bound, an upload could hang for as long on a dead connection.
- **Test.** In `S3HttpTest`, on fake time, a write whose answer takes a minute ends at the second try. `aWriteWhoseAnswerTakesThreeMinutesIsAnsweredInTheEnd` is expected to fail.
