# K1-37: A millisecond can have two owners

**Open.**

- **Found by** [the outside check](../outside-check.md), for 168 scores in four runs.
- **How it shows.** One millisecond of a bin has outputs from two owners. A fenced owner's successor also sends outputs from before its own tenure's time.
- **Cause.** A takeover, or a handoff that falls back, cuts between two inputs, which may share a millisecond.
- **What was tried.** No fix was tried. The manual was changed to define logical time more finely.
- **Test.** `SplitMillisecondTest.aTakeoverLeavesEachMillisecondToOneOwner` is expected to fail.
