# errors-1: one key's errors hold up its whole lane

- **Found by** trying situations that users of other stream processors have reported, on 0.6.0.
- **How it showed.** On busy cores, 3,000 inputs of one key that threw `NoClassDefFoundError` held other keys for 55 s, against 0.4 s with an exception. On free cores, 600 stack overflows held them for 97 s. Each figure is one run.
- **Cause,** by reading. `SuspectSearch` tries only each key's next input, so each costs a trip through the ledger. A bin gets a cursor of its own only once a single suspect has waited for 2 s, and each of these is decided sooner.
- **What would end it.** Setting a bin apart after several suspects in a row, and searching on through that key's next inputs. Neither was tried.
- **Test.** `RepeatedErrorsTest`, which is expected to fail.
