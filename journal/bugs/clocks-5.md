# clocks-5: events from while no worker ran kept one broker's wrong time

- **Found by** reasoning about the fixes of [engine-1](engine-1.md) and [J-7](J-7.md), and shown in the simulator.
- **How it showed.** A broker was ten minutes behind for 30 s while the job was down, and was set right before the job started. Those events all counted at their lane's last time.
- **Cause.** A ruling measures the broker's error when it is appended, and by then there was none.
- **Fix.** `ClockSteps` pairs a step back among the stamps with a step forward of the same size, within 5 s. The writer appends a correction for the records between them.
- **What remains.** If a silence of over 5 s hides either step, or the clock drifts away and back, the stamps stay. The log is then the same as that of other arrivals under another clock. For the same reason, a silence that happens to have the size of a step back is taken for its other end. See [clocks in dispute](../clocks-in-dispute.md).
- **Why no program can avoid that.** Let a lane's last right stamp be T, let the next 30 s of records begin at T - 600 s, and let the job start at T + 130 s. Input may have gone on at once under a clock that was 600 s behind, and then paused. Or it paused for 100 s first, under a clock that was 700 s behind. The logs and every clock that can still be asked are the same, and the right times differ by 100 s. Waiting brings no more evidence.
- **Cost.** Format 6 has a new control record. A backlog with a step back waits for one more append.
- **Tests.** `WrongClockTest.aBacklogCountsAtItsArrivalThoughTheClockWasSetRightBeforeItWasRead` and `aWrongStretchInTheMiddleOfAnOldBacklogIsCorrected`.

## Across a final savepoint

`all-faults.py` with seed 97001 had a broker's clock 45 s behind from 2 s before a final savepoint's time until 7 s after it. The restored job counted that lane's first events 1 ms before the savepoint's time, although the savepoint lacks them.
Each of the 340,263 inputs around that time had exactly one score or reject. We take it that nothing measured the clock's error for the restored lane, but did not trace that. This case has no test of its own, and no fix was tried.
