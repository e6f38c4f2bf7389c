# jobs-14: a merge that changed its second argument made sliding windows overcount

- **Found by** the outside test of users' jobs.
- **How it showed.** Four values in three windows gave 4, 10 and 20.
- **Cause.** A total may be the value itself, and `Aggregate.merging` gave that to the merge for each window in turn.
- **Fix.** From rules 4 the merge gets a copy, made by the total's codec. A 0.1.0 job has only the guard of [jobs-28](jobs-28.md): see [elder-1](elder-1.md).
- **Cost.** One more encoding and decoding for each value and window.
- **Test.** `SharedValuesTest.aMergeMayChangeAValueThatIsItsOwnTotal`
