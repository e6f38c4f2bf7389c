# tide-2: one slow machine outvoted three right brokers

- **Found by** the outside test of the fixes to clocks.
- **How it showed.** The machine of the leader and both workers was an hour behind for 30 s, while two of three brokers led partitions. 1,116 of 3,332 events counted 10 to 29 s before they were sent.
- **Cause.** As in [tide-1](tide-1.md), the machine had two votes. A broker that leads nothing has none, and the tie went to the earlier time.
- **Fix, cost and tests.** They are those of tide-1. Its tests step the clock both ways.
