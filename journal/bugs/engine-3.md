# engine-3: a sink's retention could not be taken back

- **Found by** the outside test of the engine.
- **How it showed.** A sink had `retention.ms = 1000` for 12 s. After that setting was removed, 100 new outputs were deleted within 18 s, while the topic showed -1.
- **Cause.** The leader ignored a fall back to the brokers' default once it had recorded a retention. It could not see a change to -1 either, since it had set that itself.
- **Fix.** `SinkRetention` keeps the longer of the default and the recorded value. A sink whose retention an operator has changed is marked with an endless one instead of -1, so a change to -1 shows, and ends its trimming.
- **Cost.** Each check of a sink reads one small file of the store. A short retention that 0.5.0 has adopted stays until it is set or removed once more.
- **Test.** `AmendmentsTest.aShortRetentionCanBeTakenBack`.
