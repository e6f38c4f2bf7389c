# leads-2: a resized job rejected an input that the former layout had answered

- **Found by** reading the code, and shown by an outside test.
- **How it showed.** Both workers died just after a takeover, and an input threw an `Error` in the replay. Its key then counted 2 instead of 3, and the rejects were empty.
- **Cause.** `SentCheck` knew only what its own layout had sent.
- **Fix.** Output counts on every input from before the takeover. That goes for `skip` too.
- **Cost.** Such a bin waits for an operator, as in a job that was never resized.
- **Test.** `BreakingInputInResizeTest.itIsNotRejectedAfterTheTakeover`.
