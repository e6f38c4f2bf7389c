# J-19: `key` restarted a worker if a state's `toString` looped

- **Found by** a review of the documented limits.
- **Cause.** The `toString` ran as an ordinary call, whose hang replaces the process. It has no input to park, so each `key` did that again.
- **Fix.** It runs on a thread of its own while the writer waits, and is stopped after a second of its time (`Guard.runToShow`). `key` shows the error. The
  value is a private copy, so the process goes on, unless the stop has hit a class's initialiser.
- **Ruled out, by reasoning.** Abandoning the thread would take a processor for good.
- **Cost.** The thread's other keys wait for that second. A `toString` that changes the job's static fields can leave them half changed, but such a job
  already depends on when `key` is given.
- **Test.** `ShownStateTest`.

That a stuck input holds up later stages until an operator decides is the design of [parking](../parking.md).
