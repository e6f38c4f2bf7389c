# splice-6: after faults, a resize could follow for minutes without taking over

The former layout went on meanwhile, and every output was right.

- **Found by** [the outside check](../release-check-0.5.0.md): `all-faults.py RELEASE 99004 --partitioning java --life lanes restore`, in both of its runs, and with seed 97001.
- **How it showed.** The resize was still `FOLLOWING` at the end of the script's two calm minutes, and was then cancelled. `status` listed no problem for that.
- **Cause.** Later outside tests showed it with no fault: beside two producers that commit every 4 s (witness-4), and with one broker 2 s behind (witness-8). Each try ended one second after its wall time, so any lane that was steadily a second from the clock failed all of them. The rest between tries grew to a minute.
- **Fix.** A pause's patience runs from when the first lane of the present layout stops, by the monotonic clock. It doubles with each try in vain, from 1 s to 32 s (`Tries`), and the notice grows to 8 s. Rehearsals have a count of their own. After 10 pauses or 20 rehearsals the resize fails and names the late lane. `status` lists any step that takes over a minute.
- **Not chosen.** Without rehearsals, output would wait at each try for a successor that is not ready. Storing the counts would change the format, and only save a new leader a few tries.
- **Cost.** Output waits at the takeover for as long as the lanes are apart, and for up to 32 s if the successor fails in a late try.
- **Test.** `ResizeProgressTest.itTakesOverWhileABrokersClockIsOff`.
