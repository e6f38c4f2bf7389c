# inlets-4: slow arithmetic was taken for a wait on other threads

- **Found by** the outside test of inputs.
- **How it showed.** Adding `1e-99999999` to a sum cost two restarts, and the reject said that the call "was asleep or waiting for other threads".
- **Cause.** `BigInteger` multiplies large numbers in a `ForkJoinTask` on the calling thread, and any frame of that class counted as a wait.
- **Fix.** Frames inside a call of `java.math` do not count. The input costs one restart, as any loop on its own thread does ([loops-3](loops-3.md)), so the script that showed it, which allows no restart, still fails.
- **Test.** `GuardTest.slowArithmeticIsNoWaitForOtherThreads`
