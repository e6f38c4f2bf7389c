# Checking outputs while the job runs

**Problem.** Every figure and fault test rests on `verify`. The job never stops writing, since ticks extend the lanes,
and at full size no machine can hold or even see every record. What follows is reasoning, except where it says that
something was seen.

**Where to stop.** Waiting for the logs to go quiet cannot work under load. Comparing up to a time leaves out a record
that is doubled at the very end, because it looks like the output of later input. So the ends are fixed as offsets,
effects before causes: ledgers and sinks first, lanes second. Every output within the ends then has its input within
them, and one that the reference does not produce is wrong, whatever its time.

**What to compare.** A digest for each key would be small, but cannot name the first wrong record, or tell lost from
late. Instead each bin's records are matched in order against the reference's as both stream past, and only the side
that is ahead is held. The kind of fault is told from the contents of the next 256 records on both sides, and not from
the ordinals alone: an engine that drops an event numbers its outputs without a gap.

**Later stages.** Reading the engine's own exchange topics would be simplest, but would pass an exchange that lost a
record. So the first pass spools the reference's exchange records, to files or to a scratch topic, and a second pass
merges them. Passing them through queues in memory would need back-pressure between all lanes on all machines.

**Seen on real runs.**

- Bad keys sent to the wrong partition failed the check: the engine forwarded a key that did not decode and rejected it
  at its home, while the reference rejected it where it was found. The engine now does as the reference does.
- The first killed worker gave 259 findings of two owners, all false. The checker took a scanned cut's ordinals as
  exact. They are lower bounds, because a scan starts at the checkpoint and finds nothing for a bin that has been silent
  since. Scans have since been [made exact](chaos.md#a-fenced-tenure-that-counted-too-few-outputs), and those that say so
  are held to their ordinals.
