# K1-38: bad records hold other keys for longer than 30 s

- **Found by** a review of the documented limits.
- **Cause.** A call runs on the thread of all its bins, and each hang costs a restart. A loop on the call's own thread costs only its 10 s ([loops-3](loops-3.md)).
- **Still open.** The fix of [K1-11](K1-11.md) made it worse: two records that hang held other keys for 42 s. Shorter limits reject good inputs. A fix
  has to run suspects on another thread or process, which was not tried.
  A second try in a child process would still leave each input its first 10 s, and so five of them would still pass the 30 s.
  So every first try would have to leave its thread too, which changes how each event runs. Neither design has been tried in code.
- **A suspected livelock.** Six inputs that loop, sleep or hang once gave no output for 170 s. A second run of that script decided all six in 65 s.
- **Test.** `UndecidedCallsTest.fiveInputsThatHangHoldTheirThreadForThirtySecondsAtMost` is expected to fail. It only adds up the two time limits, and runs no call.
- **Made worse** by [parking](../parking.md), on purpose: a loop now costs two tries and restarts. Since [J-6](J-6.md), a second try that waits for its own tasks holds all threads of its worker.
