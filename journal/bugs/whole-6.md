# whole-6: a resized job could not go back to its start

- **Found by** 600 new seeds of the simulated run that has everything, of which ten failed in this way.
- **How it showed.** A young job was resized, and an input then went back to before its first restore point. `accept-loss` refused, and offered only `--keep-state`.
- **Cause.** [reading-3](reading-3.md) lets a job go back to its start. But the search among former layouts looked only at their restore points.
- **Fix.** `JobStart` works a first layout's start out from that layout alone, and `FormerLayout.start` offers it under the conditions that its own leader applies. Nine of the ten seeds then passed. The tenth, 1000010049, is [whole-8](whole-8.md).
- **Cost.** None that we saw.
- **Test.** `WholeRunTest.aResizedJobGoesBackToItsStart`, whose second seed failed before the fix.
