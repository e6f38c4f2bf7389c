# inlets-4: slow arithmetic was taken for a wait on other threads

- **Found by** the outside test of inputs.
- **How it showed.** Adding `1e-99999999` to a sum cost two restarts, and the reject said that the call "was asleep or waiting for other threads".
- **Cause.** `BigInteger` multiplies large numbers in a `ForkJoinTask` on the calling thread, and any frame of that class counted as a wait.
- **Fix.** Frames inside a call of `java.math` do not count. The call is stopped with no restart, as any loop on its own thread is.
- **Test.** `GuardTest.slowArithmeticIsNoWaitForOtherThreads`
