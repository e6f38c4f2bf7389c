# ledger-2: an event for a key with many due timers froze its worker

- **Found by** the outside check of the promises under faults.
- **How it showed.** One key had 50,000 timers for one millisecond, and got an event while they fired. The thread's other keys waited for 14 s, and its worker was evicted. The next owner could freeze too. Results stayed right.
- **Cause.** An event runs its key's due timers early, all in one loop. Each turn looked for the next by passing all that had run, so the time grew with their square.
- **Fix.** The search bisects, and an event runs at most 64 timers at each try. In between, the bin works off its timers in their turn, and the thread does its other work.
- **Cost.** An event whose key has more than 64 due timers waits a little longer.
- **Tests.** `MomentTest.findsAMillionTimersOfOneKeyInTurn` and `BinRunnerTest.anEventRunsOnlyAFewOfItsKeysTimersAtEachTry`
