# final-4: A backlog of very slow events gives no output for minutes

**Open.** It is what is left of [users-6](users-6.md), and showed before that fix too.

- **Found by** the outside test of that fix.
- **How it shows.** At 150 ms for each event, four runs had no output for 100 to 165 s. With 16 lanes, healthy workers were evicted for not reaching the log. So did a run at 50 ms stall, and one at 20 ms did not.
- **Likely cause, not traced.** A duty cycle still runs at least eight events of each lane. A `Lease` lasts 4 s from its question, and the answer and the send take several cycles, so it has always expired.
- **What was tried.** No fix yet. The bound has to hold for a whole cycle, and not for each lane's slice.
- **Test.** `SlowCallsTest.aBacklogOfVerySlowEventsLeavesTimeToUseALease` is expected to fail. It shows the cycle's length, and not the stall itself.
