# jobs-10: a new time to live took a function's timers

- **Found by** the outside test of users' jobs.
- **How it showed.** 25 of 100 waiting timers were rejected after an upgrade gave their function a state that expires.
- **Cause.** Expiry takes the lowest quarter of the tags for its own.
- **Fix.** An upgrade is refused if it gives a function with an `onTimer` its first time to live, or puts a built-in operator in its place (`GraphShape.Timers`).
- **Not chosen.** Taking a low tag for the function's if no value waits for it. A tag such as `Long.MIN_VALUE` would still clash, and new low tags would be rejected.
- **Cost.** Such a function must remove values with its own timers, or leave them to a new operator.
- **Test.** `UpgradeMeaningTest.aFunctionsTimersStayItsOwn`
