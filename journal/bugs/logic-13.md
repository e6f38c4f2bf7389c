# logic-13: borrowed bytes of state reached guarded readers

- **Found by** the outside test of users' jobs.
- **How it showed.** After `windowJoin`, the second reader saw the first one's change.
- **Cause.** Borrowing was allowed if the function's own stream was unguarded, whatever came later.
- **Fix.** From rules 6 on, it is allowed only if nothing is guarded between the function and the stage's sinks, exchanges and fixed windows.
- **Cost.** Such a function decodes a copy. A first form also looked past windows, and would have cost the fleet job its borrowing.
- **Test.** `ReadersTest.theEnginesOwnBufferIsNotTakenForAConstant`
