# K2-49: an event whose copy is lost can have its output twice

**Open.** Found by reading the journal: an invariant of the simulator leaves copied events out.

- **How it shows.** A home lane loses a copy that has had its output. The original survives, and a bridge or a forwarder copies it again. State counts it once, but it has a second output.
- **What was tried.** With the comparison of [K2-8](K2-8.md), the invariant was run with those events included. Two of 56 seeds still had repeats.
- **Why.** The lane's time has moved on when the second copy lands, so its output has another time, and may have another value. Outputs do not name their input, so nothing matches the two.
  Dropping the copy would lose a surviving event from the state.
- **Since then.** [losses-5](losses-5.md) keeps a bridge's lane from moving on, which mended the test's first scene. The test now has a record that is stamped 5 s ahead, whose output still comes twice.
- **Test.** `AcceptedLossTest.anEventThatIsCopiedAgainHasOneOutput` is expected to fail.
