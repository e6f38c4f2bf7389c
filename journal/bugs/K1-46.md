# K1-46

**Found by** reading the journal. **Open.** In a job that 0.1.0 created, `verify` takes a bridge's reject as it finds it if Kafka has removed the original.

**Why.** The reject is then the only record of those bytes and that time, so there is nothing to compare it with. No fix was tried.

**Test.** `BridgeRejectsTest.aLaterTimeFailsAfterTheOriginalHasGone`, expected to fail.
