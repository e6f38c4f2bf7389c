# seeds-1: a handoff falls back while a bridge's time rests

**Open.**

- **Found by** the simulator: `AgreedTimeHolds` fails in about one seed of a thousand. Seed 9100404 at 4ccea77 was traced, and 8000925 and 9000155 were not.
- **How it shows.** A bin that reads a bridge is moved in the first seconds of a job. It is released after 1 s, where it stands, and not at the agreed time. Its output is right.
- **Cause.** A handoff is agreed for the lane's next millisecond. Since [connectors-9](connectors-9.md), a bridge's time rests for 5 s after a record that was slow to come, as its first one is.
- **What was tried.** Nothing. Moving the time on for the handoff's sake would be a move without proof, which was the worse bug. The invariant is unchanged.
- **Test.** `RestingBridgeTest.soDoesOneDuringIt` is expected to fail, and its control passes.
