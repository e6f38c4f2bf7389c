# K1-15: a worker seemed to withhold output while all others were paused

- **Found by** the simulator's sweep for 0.3.0, with seeds 50052216 and 50070130. Both were traced at 83441dd.
- **How it showed.** `FirstStageWaitsForNobody` missed an output for 3 s.
- **Cause.** The check was wrong: it began once no output was owed, which is not yet a steady state. The worker waited for nobody.

  | Seed | The bin, when the others were paused | Its output came, with them still paused |
  |---|---|---|
  | 50052216 | Had stood still for over a minute, and was near offset 300 of some 2,900, mostly ticks, at three records a fetch | 8 s after the limit |
  | 50070130 | Was replaying timers that failed by chance and could not be rejected, with a rest of a second or more after each | 0.3 s after the limit |

- **Fix.** The check first demands that every writer catches up with its sources, within the 90 s that settling may take. Its own limits are unchanged.
- **Cost.** None.
- **Test.** The simulator's seeds.
