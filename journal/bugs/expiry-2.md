# expiry-2: removed values and cancelled timeouts stay in the state

- **Found by** trying situations that users of other stream processors have reported, on 0.6.0.
- **How it showed.** Ten keys put and removed a value with a time to live 100,000 times. No value was live, but a savepoint had 200,010 items. All answers were right.
- **Cause.** No timer can be deleted. Removing a value leaves its timer and the note of what that watches, and the next put makes another pair.
- **Fix.** From the seventh rules on, a removed value's timer becomes a spare of its key, and the key's next new value takes it over. A key then has no more timers than it has lately had values at once.
  The top of the spares lies in the cell that a new value reads anyway. A removal now reads its cell, and writes up to three more.
- **Not chosen.** An empty cell that keeps its timer helps only the same entry of a map. Timers that start early and back off would bound all cases, but make a value that is never removed fire several.
- **What is left.** A key that never comes back keeps its timers until they are due, and so does a cancelled timeout whose tag is not used again. That needs the agenda to delete timers, also in its pages.
- **Test.** `GrowingCostsTest`, whose case for what is left is expected to fail.
- **Weighed again.** Timers that back off eightfold from a minute would fire seven times for a value that lives for 30 days, each time with two reads that are likely cold. A job that puts each value once and removes none would pay that for every event.
  Deleting only from the heap misses just these timers, since an agenda moves its latest entries to pages first. What is left never exceeds what the job would hold if it removed nothing.
