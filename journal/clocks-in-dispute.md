# Clocks in dispute

**Problem.** All nodes and one broker may share a machine, so a majority of votes can come from one clock. Nodes that start an hour ahead of their only broker see just what right nodes see of a broker that is an hour behind.

| Option | Verdict (reasoning) |
|---|---|
| Believe the nodes | That was [tide-3](bugs/tide-3.md). |
| Believe the broker, or the earlier time | The mirror case then misdates events. |
| Have a ruling say how well it is founded | It changes a stored record, and still guesses. |
| **Wait for evidence** | It was built. It costs availability until someone sets a clock right. |

The leader tells a time, and rules by it, in these cases:

- Two brokers show it.
- One broker shows it, and no two agree on another. If the time has jumped, the sources' brokers are asked first, and none may have kept the old course.
- No broker shows it, but it is on the course that a leader last told. Workers hand that course to a new leader.
- No broker shows it, but a lane's stamps show that the broker was set back.

Otherwise input in doubt, bridges and tables wait, and `status` says why. The clock that then jumps was the wrong one. If that is a broker's, the leader tells the writers its error, and they correct the stamps of the wait.

## What no program can tell

A backlog holds only stamps. Take one with a silence of 100 s, some events, a step back of 60 s, more events, and another silence of 100 s.
A clock that went ahead in the first silence gives it, and so does one that fell behind at the step and was set right in the second. Different events are wrong in the two cases.
With only one such silence, the stamps give just a range for the error, since input may have paused at the step too. Tidewater corrects a stretch only where that range is at most 5 s wide.

Nodes that start with the same wrong clock as the only broker that they hear have nothing to contradict them. That is [clocks-1](bugs/clocks-1.md).
