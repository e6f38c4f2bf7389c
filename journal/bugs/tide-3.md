# tide-3: nodes that all start with one fast clock move right stamps ahead

This bug is open.

- **Found by** a simulation that was written with the fix of [tide-1](tide-1.md).
- **How it shows.** The leader and the workers start with a clock that is an hour ahead, and hear one broker, which is right. The leader moves its stamps forward. On a real cluster, 1,515 of 3,073 events counted up to an hour late, and the lane stayed ahead. 0.5.0 kept their times.
- **Cause.** Nodes that have just started have no course to keep. Their votes are the same as when they are right and the broker is behind, which [J-7](J-7.md) corrects. By reading, a slow clock can win in the same way, and so can a step of a clock that a broker shares with all nodes.
- **A possible fix.** A ruling could say whether the leader saw the broker leave its course, or heard another contradict it. Without that, it would move only stamps that are behind their lane's largest. This changes a stored record and has not been tried.
- **Test.** `WrongClockTest.nodesThatAllStartWithAFastClockMoveNoStamp`, a known bug.
