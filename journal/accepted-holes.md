# Which holes are no news

A hole stays in its log after its loss has been accepted, and every later reader meets it again. So the logbook has to tell an old hole from a new one.

| Option | Outcome |
|---|---|
| An acceptance records one offset, and a hole that contains it passes. | Replaced. It hid new holes ([salvage-1](bugs/salvage-1.md)), and took one acceptance for each hole ([salvage-2](bugs/salvage-2.md)). |
| An acceptance passes all holes below the sink's end. | Not built. It would hide every later hole in that output, and pass holes before its restore point that nobody had filled or named. |
| An acceptance reads all of every sink. | Not built. The job would be down for hours if its sinks are large. |
| An acceptance searches the sinks for at most ten seconds, and records ranges. | Chosen. |

A hole passes if it lies within a recorded range. The job goes back to before the first hole that the search has met, so the replay fills all that is recorded, or the sink is named as one with gaps.

A partition has at most 32 ranges. If it has more holes, or has several and the search did not end, one range reaches from its first hole to its end. Each whole pass of the patrol then narrows the ranges to the holes that are there, unless those are more than 32.

A job from an earlier release, and one that was restored from a savepoint [without ranges](bugs/salvage-2.md), know nothing of their sinks' past. They begin with one range over all inherited output, which the first pass narrows likewise. A hole that arises there before the patrol has read its place is only logged.
Halting for such holes would stop healthy jobs on the day of their upgrade, for output that consumers may have read long ago.
