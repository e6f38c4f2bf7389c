# loops-3: plain loops restarted owner and standby, and stalled other keys

- **Found by** the outside test of the fix to [plain-3](plain-3.md).
- **How it showed.** On two workers, eight loops in 8 s cost 13 restarts and held keys up for as much as 108 s, where they had cost no restart and 32 s. That is one run each, on a loaded machine. Nothing was lost or wrong.
- **Cause.** An attempt at the rest of [feeds-3](feeds-3.md) and [K1-12](K1-12.md) restarted the worker for every call that ran too long. Owner and standby pass the limit together ([K2-29](K2-29.md)), so bins replayed from a checkpoint. Each process decided only one of several loops.
- **Fix.** The attempt is undone: a loop on the call's own thread is stopped and rejected. It broke the released promise that a loop costs one record and ends no worker, for every job, to help those that poll tasks or change fields. It had also inverted a test that was right.
- **A loop beside a good call that waits.** If the loop passes its limit first, it is stopped and nothing is recorded of the other. If the wait does, both are recorded as crowded, and each runs alone in the next process.
  The loop is stopped there, and what it leaves may hold the wait up a second time. So after such a stop every sleep in that process is crowded, and one more process decides.
- **Cost.** The polling case of feeds-3 and the time-limit case of K1-12 are open again.
- **Test.** `GuardTest.aLoopOnTheCallsOwnThreadCostsNoProcess`, `aLoopBesideAWaitIsStoppedAndReportsNeither` and `aWaitProvesNothingAfterALoopThatRanAloneWasStopped`, and `NeedlessRestartsTest.aLoopIsStoppedAndRejectedInEveryFormat`

[Parking](../parking.md) has since ended both cases.
