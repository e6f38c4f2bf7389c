# jobs-16: a call that slept in `take` was never stopped

- **Found by** the outside test of users' jobs.
- **How it showed.** One input that waited in `LinkedBlockingQueue.take` hung three workers in turn.
- **Cause.** `CallWatch` did not count a wait whose stack passed through `ForkJoinPool`, as every `Condition.await` and `CompletableFuture.get` does.
  So it also missed a parallel stream whose loop ran on another thread.
- **Fix.** Every such wait counts as sleep. While the call waits for a task and some thread of a pool wants to run, it counts only as fast as the
  busiest of those runs (`Helpers`), so that a starved machine rejects nothing. The script's input now costs one record.
- **It caused** [order-3](order-3.md).
- **Cost.** Two restarts for such an input, by [feeds-3](feeds-3.md).
- **Test.** `GuardTest.aCallThatSleepsForEverIsStopped` and `aCallIsStoppedWhoseParallelStreamLoopsOnAnotherThread`
