# K1-14: a timer's rejection stopped its bin for good

- **Found by** the simulator, with poisoned seeds 4154012, 4154525 and 4158402 at 4b8ba3d.
- **How it showed.** A timer had run early for the event that sent its bin's last output. It failed on the successor and was rejected, and the replay then differed from what was sent.
- **Cause.** The successor guessed from times whether the key's event had been applied. Within the last output's millisecond it could not tell.
- **Fix.** It counts. The bin's other events pass the timer as they did before, and the timer has run if the copy then stays behind its cut (`SentCheck`). `KeyScan` is gone.
- **The same mistake.** An exchange that no timer feeds was not looked at for a timer, though its frontier may have passed the key's event. That frontier now counts in the same way.
- **Cost.** Just after a change of owner, a failing timer has those exchanges searched too.
- **Tests.** `RejecterTest.itCountsOnItWhereverInThatMillisecondItsKeysEventCame` and `soDoesAFrontierThatHasPassedItsKeysEvent`.
