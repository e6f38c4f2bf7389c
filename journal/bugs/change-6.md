# change-6: there was no way back from a state that expires

- **Found by** the outside test of upgrades.
- **How it showed.** After an upgrade had added a state with a time to live, the old jar was refused unless all of that operator's state was dropped.
- **Cause.** A function with a time to live counted as a built-in operator, whose states can only go together.
- **Fix.** Its own states can be dropped singly, and a timer whose state is gone does nothing. The engine's notes on those timers go unasked with the last time to live, in restores too.
  The timers themselves stay set. That is harmless on the way back, since a function with an `onTimer` could not have gained a time to live. A later version with an `onTimer` must list `Timeouts.STATE`, which has the engine take them. Wrapping such a function unasked would have needed a mark in every later version and savepoint.
- **Cost.** The drop waits until the job has rules 6.
- **Test.** `EarlierVersionsTest`
