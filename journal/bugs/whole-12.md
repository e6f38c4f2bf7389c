# whole-12: going back to a former layout does not end

- **Found by** 150 new seeds of the simulated run that has everything, in seed 1000030000, at the commit "Compare exchanges' counts between a bin's whole cuts again".
- **How it showed.** Logs had gone back after a resize. Each `accept-loss` was refused with "the job is going back to its layout from before a resize; try again shortly", until the run gave up. No wrong output was reported.
- **Cause.** It was not traced, so we do not know whether 0.6.0 has it too. No fix was tried.
- **Test.** None. The seed's replay takes minutes, and any change of timing moves it.

Those seeds had one other failure, in seed 1000030050. The lone try of an input that had hung met a schema that its worker did not know yet. That used the try up, so the input was neither run nor parked.
Such a call now counts as cold, and `WholeRunTest.aTryThatWaitsForASchemaIsMadeAgain` replays the seed.
