# clocks-5: events from while no worker ran can keep one broker's wrong time

- **Open.** It is what remains of [engine-1](engine-1.md) and [J-7](J-7.md).
- **Found by** reasoning about those fixes, and shown in the simulator.
- **How it shows.** A broker is ten minutes behind for 30 s while the job is down, and is set right before the job starts. Those events all count at their lane's last time. Stamps that were ahead are kept as far as they have come true. By reading, a clock that runs away in steps of under five seconds is believed too.
- **Cause.** A ruling measures the broker's error when it is appended, and by then there is none.
- **What could end it.** The size of a step back among the stamps gives the error, if the input had no gap there. Where it had one, a wrong clock cannot be told from a silence. This was not tried.
- **Test.** `WrongClockTest.aBacklogCountsAtItsArrivalThoughTheClockWasSetRightBeforeItWasRead` is expected to fail.
