# order-3: After one input loops in a future, good inputs are rejected

**Open.**

- **Found by** the outside test of the fixes to calls.
- **How it shows.** On a worker with two processors, one input loops in `CompletableFuture.supplyAsync`, and is rejected. The two good inputs after it are rejected too.
- **Cause.** The loop keeps the common pool's only thread ([K1-12](K1-12.md)), and since [jobs-16](jobs-16.md) a wait for the pool counts as the call's.
- **What was tried.** No fix yet. That of jobs-16 stays, since its bug hung every worker in turn.
- **A lead, seen once.** Six inputs that loop or hang, in a job that had just started, gave no reject and no output for 170 s.
- **Test.** That of K1-12, in `UndecidedCallsTest`, which shows only that a stopped call's work is left behind.
