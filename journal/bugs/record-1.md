# record-1

**Found by** the outside check of clients' requests against the promises. A worker whose clock was ten minutes behind misdated bridged history. A step of 10 s made a mirror's
time leap (record-2), and a step back kept an idle lane's windows open (record-6).

**Cause.** The offset to the brokers' clock was 0 before the first append, and only the next append corrected it after a step.

**Fix.** `BrokerClock` sees a step against the monotonic clock and takes it out. A ferry waits until an append has been stamped since the start or the step, and makes one to the ledger.

**Cost.** One trip to the ledger before a writer's first copy, and three clock readings in place of none for the offset.

**Tests.** `BrokerClockTest`, `BridgeLaneTest.nothingIsDatedBeforeAnAppendHasShownTheBrokersClock`.
