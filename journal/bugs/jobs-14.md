# jobs-14: a merge that changed its second argument made sliding windows overcount

- **Found by** the outside test of users' jobs.
- **How it showed.** Four values in three windows gave 4, 10 and 20.
- **Cause.** A total may be the value itself, and `Aggregate.merging` gave that to the merge for each window in turn.
- **Fix.** From rules 4 each window gets the value as it was made: see [jobs-28](jobs-28.md), which has the cost.
- **Tried first.** A copy by the total's codec, which changed other answers ([elder-1](elder-1.md)).
- **Test.** `SharedValuesTest.aMergeMayChangeAValueThatIsItsOwnTotal`
