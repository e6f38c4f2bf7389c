# J-15: `accept-loss` refused if every restore point was damaged in some lane

- **Found by** a review of the journal.
- **How it showed.** One lane's files were gone in the newest point, and another's in the one before. The command refused, although each lane had whole checkpoints from before the loss.
- **Cause.** A point was taken or refused as a whole.
- **Fix.** A seal goes with any earlier checkpoints. So if no point is whole, each damaged lane takes those of the newest earlier point that is whole for it (`PointBasis.mendedFrom`).
  That point must follow the same acceptances, and the lane's rejections since must all be known.
- **Cost.** The leader may read several points back. It still does that alone, which we have not measured at size.
- **Test.** `MixedPointsTest`.

A lane that has no whole checkpoint from before the loss in any point, and whose earlier input is trimmed, cannot be computed again by any program if that is true of one of its bins.

## Still open

A second reading showed that the command refuses more than that.

- Points are mixed by lane, and not by bin. So it refuses if every point has a damaged bin in one lane, although each bin is whole in some point. A fix has to choose checkpoints for each bin.
  `MixedPointsTest.eachBinGoesBackToAPointThatIsWholeForIt` is expected to fail.
- It also refuses if the lane's whole point precedes another accepted loss. That was found by reading, and has no test.
