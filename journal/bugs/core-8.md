# core-8: an expired fence turned a takeover into a loss

- **Found by** the outside test of the core.
- **How it showed.** A sink kept records for a minute, and two workers of an idle job were killed 100 s apart. The lane stopped, and after `accept-loss` sent all its output again.
- **Cause.** An idle lane got no marks, so the second scan began before the first takeover's fence.
- **Fix.** `Marker` looks at the sinks' ends every 5 s, and marks idle bins if those have moved. A scan starts at the latest offsets that a mark, a checkpoint or a cut gives.
  Bins that load, replay or have stopped had the same fault, and cannot be marked. `Stillness` records for them that they have sent nothing.
- **Cost.** One request every 5 s for each idle lane of a writer, and a small record if the sinks have grown. `Still` is a record of format 4.
- **What is left.** Retention must not remove records within seconds. Bridges, and lanes too large for marks, still go by a checkpoint each minute.
- **Tests.** `ExpiredSinksTest.aTakeoverInAnIdleLaneNeedsNoFenceOfAnEarlierOne` and `aBinThatIsStillLoadingNeedsNothingThatOthersHaveSentMeanwhile`
