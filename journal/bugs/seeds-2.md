# seeds-2: after a loss, a lane's bins began one version at different times

- **Found by** the simulator, with seed 30005613, after the fix of [late-4](late-4.md).
- **How it showed.** Kafka lost a version's record. After `accept-loss` and a move, two bins stopped because their replay differed.
- **Cause.** One bin's checkpoint knew the version, and the other met only the record that was appended again, with a later time. A writer keeps one time for each version of a lane, so the result went by which bin it loaded first.
- **Fix.** When a lane's input goes back, each of its checkpoints gets the later versions that the others know (`Footing`).
- **What is left.** That stops at a version which no checkpoint names, since a bin that knew a later one would ignore its record. It takes two upgrades between two bins' checkpoints, and a loss.
- **Cost.** None.
- **Test.** `FootingTest`.

**Ended in 0.5.0.** [The rollback announces each lost version](../lost-upgrades.md), whether or not a checkpoint names it (`LostVersionsTest`).
