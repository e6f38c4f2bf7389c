# dated-1: a constant lost its identity at a fork

- **Found by** the outside test of this release's fixes. The fix of [jobs-28](jobs-28.md) caused it.
- **How it showed.** A constant worked out a label when the first reader asked for it. The second reader got a copy, so `==` and a map's lookup failed, once in each process. On two workers `verify` failed, and after a kill a bin stopped.
- **Cause.** A field that is filled on demand looks the same as a change to the input's own value.
- **Fix.** A call in which a change is found is undone and made again (`Trials`). An object that both runs meet is a constant, and is left alone. A sender that finds a change does not add its values up.
- **Ways that lost.** Undoing the change in place would race with other threads. Finding constants from static fields would miss those that the job's instance or its lambdas keep.
- **Cost.** An input whose reader changes a shared value runs twice, or more often if it also leads to constants. It was not timed.
- **Test.** `ReadersTest.aConstantThatFillsAFieldOnDemandKeepsItsIdentity` and `SharedValuesTest.aConstantThatFillsAFieldOnDemandIsTheSameInEachWindow`
