# salvage-1: a new hole was taken for an accepted loss

- **Found by** the outside test of losses in Kafka.
- **How it showed.** A sink lost its tail, the loss was accepted, and the sink grew again. It then lost the segment that held the same offset. No problem was named, and 4,093 outputs stayed missing.
- **Cause.** An acceptance recorded one offset, and any hole that contained that offset passed. The same held for input, for ledgers, and for an accepted hole that grew.
- **Fix.** An acceptance [records the ranges of the holes](../accepted-holes.md) that it covers, and a hole passes only if it lies within one. A lost tail leaves no range.
- **Cost.** An acceptance makes up to forty more small fetches for each hole, to find where it begins.
- **An acceptance by release 0.5.0** has only its offset. In a sink, the patrol's first pass replaces that with ranges. In any other partition, `BareOffsets` finds the ends of any hole at the offset once all nodes are upgraded, as an acceptance does, and only that range is excused from then on. A worker that runs already goes by the old rule until it restarts.
- **Limit.** A hole that grows before that search, which takes some seconds after the upgrade, passes whole. Release 0.5.0 recorded nothing that tells it from one which was always so large.
- **Still open.** A new hole among over 32 accepted ones passes. Telling every new hole from n old ones takes all n ranges, and every worker is sent those. A sink that was compacted by mistake has millions, so a higher cap would only move the limit. A count of the missing offsets would show that there is a new hole, but not where. It was not built, since trimming changes the count too.
- **A failed attempt.** Without the cap, the test below passed, and the simulator accepted 10,000 holes at once. But judging 100,000 holes against their ranges took 43 seconds on a busy machine, and the leader's one thread has to do that anew in each term.
  A binary search would mend that, but not the size: all ranges are one entry of the logbook, and travel in each writer's `Directions`. So the cap stays.
- **Tests.** `SinkLossTest.aHoleOverTheOffsetOfAnAcceptedLossIsReported`, `HoleTest.aHoleInTheInputOverTheOffsetOfAnAcceptedLossIsReported` and the three cases after it.
  `SinkLossTest.soIsOneAmongMany` is expected to fail.
