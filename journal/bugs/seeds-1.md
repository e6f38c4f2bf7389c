# seeds-1: a handoff fell back while a bridge's time rested

- **Found by** the simulator: `AgreedTimeHolds` failed in about one seed of a thousand, such as 9100404, 8000925 and 9000155.
- **How it showed.** A bin that reads a bridge was moved in the first seconds of a job. It was released after 1 s, where it stood, and not at the agreed time. Its output was right.
- **Cause.** A handoff is agreed for the lane's next millisecond. Since [connectors-9](connectors-9.md), a bridge's time rests for 5 s after a record that was slow to come, as its first one is.
- **Fix.** In a job with a bridge, an owner that has met the handoff record in time, and has applied all that is due, waits up to 12 s longer for the agreed time. It goes on sending meanwhile.
  The invariant is unchanged, and the three seeds pass.
- **Cost.** In such a job a move takes up to 12 s longer while time stands still, and so does the eviction of an owner that reports a problem with bins that it should release. No output is delayed by the wait itself.
- **Test.** `RestingBridgeTest.soDoesOneDuringIt`.
