# whole-12: going back to a former layout seemed not to end

- **Found by** 150 new seeds of the simulated run that has everything, in seed 1000030000, at the commit "Compare exchanges' counts between a bin's whole cuts again".
- **How it showed.** Logs had gone back after a resize. Each `accept-loss` was refused with "the job is going back to its layout from before a resize; try again shortly", until the run gave up. No wrong output was reported.
- **Cause.** Nothing hung. The refusal was the last answer of the later layout. The former one had the command in hand, and was reading.
  After going back past a resize, each bridged partition counts as hit, and `Survivors` reads the copies of all lanes since the restore point, one lane after another. It does so in the trial of the acceptance and again after the fences.
  That seed fetches three records at a time with a delay of 5 ms, so four passes took 54 s each, and the run waits for 200 s. That code is the same in 0.6.0.
- **A wrong guess.** The proofs of loss for the former layouts' points are made one after another, since the first lost partition was a ledger that those points do not know. That is some twenty proofs, and was left.
- **Fix.** `StaleCopies` reads up to eight lanes side by side. In `SlowSalvageTest` six lanes take 6.5 s of simulated time and one takes 6.4 s. With one reader the six took 32 s. The seed's acceptance now ends after 153 s, and its output is right.
- **What it leaves.** Each partition still makes its own passes, and the stretches that hold copies are loaded one at a time. One pass for all partitions would end that, but needs their comparisons to move in step. `SlowSalvageTest.soDoManyPartitions` is expected to fail.

Those seeds had one other failure, in seed 1000030050. The lone try of an input that had hung met a schema that its worker did not know yet. That used the try up, so the input was neither run nor parked.
Such a call now counts as cold, and `WholeRunTest.aTryThatWaitsForASchemaIsMadeAgain` replays the seed.
