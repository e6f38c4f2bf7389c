# plain-3: a good input is rejected in place of one that loops in a pool

- **Found by** the outside test of plain use. It is the rest of [feeds-3](feeds-3.md).
- **How it shows.** One worker with four threads ran a looping input beside four good ones, all joining futures in a pool of two. After four restarts a good input was rejected, and the bad one not yet.
- **Cause.** All calls pass their limit together, and `HangReport` records only the first. The next process runs the same inputs side by side, and `HungCalls.isProven` takes two such records as proof.
- **Fix.** A hang beside another long call is marked as crowded, and proves nothing. All of those calls are recorded. An input with a record runs alone: `Crew` lets the other threads' calls end, and holds back their next.
  So each further process decides one bad input, however many there are.
- **Cost.** Availability. All of a worker's threads wait while one input runs alone, and a crowded hang can cost one more restart. Each call reads two more fields. `Hung` has a new field, which 0.3.0 ignores.
- **Test.** `SharedPoolTest.onlyTheInputsThatLoopAreRejectedThoughGoodOnesWaitBesideThem` has real writers, threads and a pool, under the watchdog. `HungCallsTest` covers the rule. Calls that poll without sleeping are not covered: see [feeds-3](feeds-3.md).
  The test that was expected to fail is replaced: its records were also those of two bad inputs that each hung alone twice, which must be rejected.
