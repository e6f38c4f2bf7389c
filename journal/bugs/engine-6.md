# engine-6: an old, harmless stamp blocked `set-time-back`

- **Found by** the outside test of the engine.
- **How it showed.** The command found no restore point, although `status` showed one from 88 s before the leap.
- **Cause.** It took the leap to begin at the first stamp in the future, also if that had been overruled.
- **Fix.** A leap begins no earlier than the newest checkpoint of a restore point that is not ahead (`Leaps`).
- **Cost.** After such a stamp, the job may go back one point further than it has to.
- **Test.** `SetTimeBackTest.anEarlierStampThatWasOverruledRulesOutNoLaterPoint`.
