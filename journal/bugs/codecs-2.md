# codecs-2: a job of 0.3.0 with a large static table did not start

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** With a table of 80 MiB and a heap of 170 MiB, the worker exited, with no word of memory.
- **Cause.** The code was loaded once to learn its name, and again for its rules while the first load was still held.
- **Fix.** `Trial` lets go of the first load before the second.
- **What remains.** That worker now starts, but then waits for the version that brings the new rules, which needs a second copy. That is [codecs-1](codecs-1.md).
- **Test.** `JobJarTest.theTrialLoadIsLetGoIfItDoesNotFit`
