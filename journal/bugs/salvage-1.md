# salvage-1: a new hole was taken for an accepted loss

- **Found by** the outside test of losses in Kafka.
- **How it showed.** A sink lost its tail, the loss was accepted, and the sink grew again. It then lost the segment that held the same offset. No problem was named, and 4,093 outputs stayed missing.
- **Cause.** An acceptance recorded one offset, and any hole that contained that offset passed. The same held for input, for ledgers, and for an accepted hole that grew.
- **Fix.** An acceptance [records the ranges of the holes](../accepted-holes.md) that it covers, and a hole passes only if it lies within one. A lost tail leaves no range.
- **Cost.** An acceptance makes up to forty more small fetches for each hole, to find where it begins.
- **Limit.** An acceptance by release 0.5.0 has only its offset, and the old rule still holds for it until retention has removed that offset. In a sink, the patrol's first pass replaces it.
- **Tests.** `SinkLossTest.aHoleOverTheOffsetOfAnAcceptedLossIsReported` and `HoleTest.aHoleInTheInputOverTheOffsetOfAnAcceptedLossIsReported`.
  Two are expected to fail. `HoleTest.soItIsIfAnEarlierReleaseAcceptedThatLoss` shows the limit in an input, and `SinkLossTest.soIsOneAmongMany` a new hole among over 32 accepted ones.
