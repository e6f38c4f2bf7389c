# errors-1: one key's errors hold up its whole lane

- **Found by** trying situations that users of other stream processors have reported, on 0.6.0.
- **How it showed.** On busy cores, 3,000 inputs of one key that threw `NoClassDefFoundError` held other keys for 55 s, against 0.4 s with an exception. On free cores, 600 stack overflows held them for 97 s. Each figure is one run.
- **Cause,** by reading. `SuspectSearch` tries only each key's next input, so each costs a trip through the ledger. A bin gets a cursor of its own only once a single suspect has waited for 2 s, and each of these is decided sooner.
- **Fix.** After eight decisions for one key with no pause of 2 s, `DecisionStreak` has the bins that had decisions leave the others' cursor. They keep one cursor in common, since a cursor for each would read the lane many times and end the sharing of trips.
- **What it leaves.** The failing key's own bin still takes a trip for each error, and overflowing a stack still takes its thread's time. It was not timed on a cluster.
- **Test.** `RepeatedErrorsTest`
