# core-5: A timed move kept other bins from their standbys

- **Found by** the outside test of the core.
- **How it showed.** 20 of 60 bins had none after two minutes.
- **Cause.** A writer got no standbys in a lane while it followed any bin there for a step.
- **Fix.** That holds only until those bins are ready.
- **Cost.** None.
- **Test.** `StandbysTest.aMoveThatWaitsForItsTimeKeepsNoBinFromItsStandby`
