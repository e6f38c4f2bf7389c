# clocks-7: a few decisions went by one node's wall clock

- **Found by** reading the code.
- **How it showed.** Only one was provoked: after a leap of eight days, the simulated leader no longer repeated its fences.
- **Cause.** `FenceRepeater`, `Continuity` and five classes of the commands compared a wall clock with stamps.
- **Fix.** Fences age by the monotonic clock. `Continuity` goes by the brokers' clocks. Commands ask a broker through the job's scratch topic (`CommandClock`): `savepoint offline` and `migrate` refuse if the two clocks differ, and the guards of a creation take the safer one. A trial load of a table uses no clock.
- **Before the first append,** a client knew only its own clock, and `Continuity` judged the age of a hole in a compacted sink by that. Only `verify` was such a client. It now has a broker stamp a record first, and no hole is too young for a client that has no broker's time.
- **Cost.** Those commands append one record to the scratch topic, and so does `verify` if the job has a compacted sink. If it may not, it warns and passes all holes in those sinks. A coordinator repeats the fences in the ledgers for a week from its own start.
- **Tests.** `AfterLeapTest.aFenceIsKeptAliveThroughALeap`, `BrokerClockTest`, `CommandClockTest` and `WallClockTest`, which excuses no class any more.
