# engine-7: a standby that stood still counted as warm

- **Found by** the outside test of the core.
- **How it showed.** A move to it made answers wait for 25 s, while it ran a slow input again.
- **Cause.** A follower at a stuck input was reported as level even after the owner had passed that input. So the owner also put off the checkpoint that the follower waited for.
- **Fix.** It counts as level only while the input is open. The stage's lag now includes a bin that stands at such an input, too.
- **Cost.** Such a move waits for the next checkpoint.
- **Test.** `StuckInputTest.aFollowerThatStandsAtAnInputWhichItsOwnerHasPassedIsNotWarm`
- **On a real cluster.** With the fix, the script that first showed it had a longest wait of 0.1 s at the move.
