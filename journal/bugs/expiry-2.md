# expiry-2: removed values and cancelled timeouts stay in the state

- **Found by** trying situations that users of other stream processors have reported, on 0.6.0.
- **How it showed.** Ten keys put and removed a value with a time to live 100,000 times. No value was live, but a savepoint had 200,010 items. All answers were right.
- **Cause.** No timer can be deleted. Removing a value leaves its timer and the note of what that watches, and the next put makes another pair.
- **What would end it.** Timers that can be deleted. An empty cell that keeps its timer would bound only the keys that come again. Neither was tried.
- **Test.** `GrowingCostsTest`, which is expected to fail.
