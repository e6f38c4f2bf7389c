# salvage-1: a new hole was taken for an accepted loss

- **Found by** the outside test of losses in Kafka.
- **How it showed.** A sink lost its tail, the loss was accepted, and the sink grew again. It then lost the segment that held the same offset. No problem was named, and 4,093 outputs stayed missing.
- **Cause.** An acceptance recorded one offset, and any hole that contained that offset passed. The same held for input, for ledgers, and for an accepted hole that grew.
- **Fix.** An acceptance [records the ranges of the holes](../accepted-holes.md) that it covers, and a hole passes only if it lies within one. A lost tail leaves no range.
- **Cost.** An acceptance makes up to forty more small fetches for each hole, to find where it begins.
- **An acceptance by release 0.5.0** has only its offset. In a sink, the patrol's first pass replaces that with ranges. In any other partition, `BareOffsets` reads the offset once all nodes are upgraded, and it excuses nothing more if it has a record or lies beyond the end. A worker that runs already goes by the old rule until it restarts.
- **Still open.** If such an offset of an input has no record then, the old rule holds until retention has removed it, so that hole can grow unnoticed. The leader could find its ends as an acceptance does, and that was not built.
  A new hole among over 32 accepted ones passes too. Telling every new hole from n old ones takes all n ranges, and every worker is sent those. A sink that was compacted by mistake has millions, so a higher cap would only move the limit. A count of the missing offsets would show that there is a new hole, but not where. It was not built, since trimming changes the count too.
- **Tests.** `SinkLossTest.aHoleOverTheOffsetOfAnAcceptedLossIsReported`, `HoleTest.aHoleInTheInputOverTheOffsetOfAnAcceptedLossIsReported` and the two cases after it.
  `HoleTest.unlessItGrows` and `SinkLossTest.soIsOneAmongMany` are expected to fail.
