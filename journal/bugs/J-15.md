# J-15: `accept-loss` refused if every restore point was damaged in some lane

- **Found by** a review of the journal.
- **How it showed.** One lane's files were gone in the newest point, and another's in the one before. The command refused, although each lane had whole checkpoints from before the loss.
- **Cause.** A point was taken or refused as a whole.
- **Fix.** A seal goes with any earlier checkpoints. So if no point is whole, each damaged lane takes those of the newest earlier point that is whole for it (`PointBasis.mendedFrom`).
  That point must follow the same acceptances, and the lane's rejections since must all be known.
- **Cost.** The leader may read several points back. It still does that alone, which we have not measured at size.
- **Test.** `MixedPointsTest`.

A lane that has no whole checkpoint from before the loss in any point, and whose earlier input is trimmed, cannot be computed again by any program if that is true of one of its bins.

## Bins of one lane

A second reading showed that it still refused if every point had a damaged bin in one lane, although each bin was whole in some point.
If mixing by lane finds nothing, the leader now finds the damaged bins by halving each checkpoint that fails (`Footing.damagedBins`), and mixes by bin.
That can read a damaged file about twice for each of its bins, so it comes last. `MixedPointsTest.eachBinGoesBackToAPointThatIsWholeForIt` shows it.

## Still open

It refuses if a bin's only whole checkpoint precedes another accepted loss, since a seal does not vouch for a replay from before an acceptance.
`MixedPointsTest.aLaneGoesBackToBeforeAnEarlierAcceptance` is expected to fail.
