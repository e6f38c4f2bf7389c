# K2-47: Smaller faults of placement and clean-up

**Open.**

- **Found by** reading the manual and the journal.
- **How it shows.** One worker can get all bins if a leader takes over [just after `accept-loss`](../gone-back.md). A new leader's drain can go to one worker. The autopilot undoes manual placement. Files of `tidewater seed` are never collected, and `verify` refuses a seed with timers, windows or output.
- **Cause.** That leader does not wait for writers, and a new leader's first plans are rough. The others were not looked into.
- **What was tried.** No fix was tried.
- **Test.** None yet.
