# Seed 6204627: a final savepoint did not end

- **Found by** new seeds of the simulator, in the last checks of 0.6.0. Seeds 6212565 and 6213178 ended in the same way.
- **How it showed.** A final savepoint waited for ever for some bins "to report their output". We blamed a handoff after the cut, which was wrong.
- **Cause.** There were two, and each needs an upgrade shortly before the stop. A lane that has stopped reads no further, and another lane waited for it to do so.

| Seeds | What waited | Fix |
|---|---|---|
| 6204627, 6212565 | An upgrade had declared Java's partitioner in some lanes, and had yet to begin in another, which still waited for misplaced records. A declared lane rounds its report of forwards down to a second, so its last report lay before the stop. | A stopped lane reports that it has forwarded everything through the stop's time. |
| 6213178 | An exchange's frontier waits at an upgrade's time until its senders report when the version begins. The upgrade's record had reached their lanes only after the record at which they stopped. | A sender that was cut without a version begins it no earlier than the cut, so the frontier may go that far. |

- **A wrong first fix.** Reporting the stop's own time mended only the first seed. A waiting lane stops at a frontier that lies past that time, so the report has to be a millisecond later. The record that stops a declared lane shows that this is true.
- **Not chosen.** Failing the attempt whenever a cut lane lacks an earlier upgrade would have failed every later savepoint of a job that has stopped there.
- **Cost.** None on an event's path.
- **Test.** `StopAmidUpgradeTest` has a scene for each cause, and both failed before the fixes. The three seeds pass with the fixes applied to 0.6.0.
