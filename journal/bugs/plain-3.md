# plain-3: a good input is rejected in place of one that loops in a pool

- **Found by** the outside test of plain use. It is the rest of [feeds-3](feeds-3.md).
- **How it shows.** One worker with four threads ran a looping input beside four good ones, all joining futures in a pool of two. After four restarts a good input was rejected, and the bad one not yet.
- **Cause.** All calls pass their limit together, and `HangReport` records only the first. The next process runs the same inputs side by side, and `HungCalls.isProven` takes two such records as proof.
- **Still open.** A second process proves something only if the suspect ran alone, or no other call was stuck.
- **Test.** `HungCallsTest.aWaitForAPoolProvesNothingWhileAnotherInputIsStuckInItToo` is expected to fail. It covers the rule of blame alone, and gives it every stuck call. A fix must also report those calls, or run the suspect alone.
