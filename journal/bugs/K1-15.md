# K1-15: a worker seemed to withhold output while all others were paused

- **Found by** the simulator's sweep for 0.3.0, with seeds 50052216 and 50070130. Both were traced at 83441dd.
- **How it showed.** `FirstStageWaitsForNobody` missed an output for 3 s.
- **Cause.** The check was wrong: it began once no output was owed, which is not yet a steady state. The worker waited for nobody.

  | Seed | The bin, when the others were paused | Its output came, with them still paused |
  |---|---|---|
  | 50052216 | Had stood still for over a minute, and was near offset 300 of some 2,900, mostly ticks, at three records a fetch | 8 s after the limit |
  | 50070130 | Was replaying timers that failed by chance and could not be rejected, with a rest of a second or more after each | 0.3 s after the limit |

- **Fix.** With the others already paused, the check first demands that the worker catches up with its sources, within the 90 s that settling may take.
  Seed 30001797 then showed the same fault of the check in another form: a worker with an output budget of one byte was still sending, one record a trip, when the 3 s were over.
  So the check now also waits for the worker's first pause of 200 ms. The others stay paused throughout, so a bin that needs one of them still fails it.
- **The two seeds, run again.** 50070130 passes. 50052216 is another run by now. It failed `Progress` before the probe, and passes since [seeds-5](seeds-5.md).
- **Cost.** None.
- **Test.** The simulator's seeds.
