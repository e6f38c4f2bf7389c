# K2-49: a misplaced event whose copy is lost has its output twice

**Open.** Found by reading the journal: an invariant of the simulator leaves such events out.

- **How it shows.** The home lane loses a copy that has had its output. The original survives, and is forwarded again. State counts it once, but it has a second output.
- **What was tried.** With the comparison of [K2-8](K2-8.md), the invariant was run with those events included. Seeds 963 and 1388 still had 5 and 2 repeats.
- **Why.** The second copy lands after new events, so its output has another time, and may have another value. Outputs do not name their input, so nothing matches the two.
  Dropping the copy would lose a surviving event from the state.
- **Test.** `AcceptedLossTest.aMisplacedEventWhoseCopyIsLostHasOneOutput` is expected to fail.
