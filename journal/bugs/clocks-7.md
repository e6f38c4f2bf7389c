# clocks-7: a few decisions went by one node's wall clock

- **Found by** reading the code.
- **How it showed.** Only one was provoked: after a leap of eight days, the simulated leader no longer repeated its fences.
- **Cause.** `FenceRepeater`, `Continuity` and five classes of the commands compared a wall clock with stamps.
- **Fix.** Fences age by the monotonic clock. `Continuity` goes by the brokers' clocks. Commands ask a broker through the job's scratch topic (`CommandClock`): `savepoint offline` and `migrate` refuse if the two clocks differ, and the guards of a creation take the safer one. A trial load of a table uses no clock.
- **What remains.** A client that has appended nothing knows only its own clock, and `Continuity` then judges the age of a hole in a compacted sink by that.
- **Cost.** Those commands append one record to the scratch topic. A coordinator repeats the fences in the ledgers for a week from its own start.
- **Tests.** `AfterLeapTest.aFenceIsKeptAliveThroughALeap`, `BrokerClockTest`, `CommandClockTest` and `WallClockTest`, which excuses no class any more.
