# shrink-77: two moves of the same bins waited for each other

- **Found by** `sim/shrink 77`, which reported input that was trimmed past a follower's pin.
- **That trim is by design.** A pin holds input back for an hour, which the lowered thresholds make 45 s. The lane was idle, so the pin never fell far enough behind to be moved on. The current and the previous checkpoint keep their input, and an owner loads from those. The simulator's check does not know of the limit, and met it only because the run did not settle.
- **Cause.** Two moves sent the same two bins to one writer, and both were set aside while it was overloaded. One was then tried again, but `Mover.setAside` still named its bins for the other's sake, so the writer kept them as standbys and never reported them ready. The other waited for the first to end. It would have gone on if all its bins were warm standbys, but a takeover had made the writer the owner of one.
- **Effect.** The moves wait, and `status` says that capacity is short. With the pin's limit put back to an hour, the run broke no check but that of progress. The cause needs no lowered threshold.
- **Test.** `ReliefTest.twoMovesOfTheSameBinsGoOnOnceTheirDestinationHasRoom`.
- **Fix.** The bins of a step that is being tried do not count as set aside. The seed then passes.
