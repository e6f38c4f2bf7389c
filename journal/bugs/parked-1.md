# parked-1: a parked bin held up its lane's other bins while another lane was idle

- **Found by** the control of [engine-4](engine-4.md)'s test, in the simulator.
- **How it showed.** With an ordinary bin parked, an event for its neighbour had no answer in 60 s.
- **Cause.** A writer tells the leader the first time that its bins wait for. That was the parked input's, which had long come, so idle lanes got no ticks.
- **Fix.** A stuck cursor no longer counts in that.
- **Cost.** None.
- **Test.** `ParkedForwarderTest.otherBinsGoOnWhileAnOrdinaryBinIsParked`
