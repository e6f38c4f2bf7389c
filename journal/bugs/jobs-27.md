# jobs-27: a join's pairs shared one value

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** It was not run on a cluster.
- **Cause.** The arriving value went into each pair as it was, so a `map` that changed it changed the later pairs.
- **Fix.** Each pair gets a copy. It applies from rules 4.
- **Cost.** One more encoding and decoding for each pair.
- **Test.** `SharedValuesTest.eachPairOfAJoinHasItsOwnValues`
