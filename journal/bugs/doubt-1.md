# doubt-1: a second loss repeats output

It takes two losses. State stays right, and so does a consumer that follows the `tw` header.

- **Found by** [the check with all faults](../all-faults.md): seed 81007 with `java`, at ae8182d8. It was seen once. `AbandonedOutputTest` shows it in the simulator.
- **How it shows.** All disks went back, and bin 111 sent the ordinals 772 and 773 just after. The first acceptance listed those. The sink then lost all of the bin's new answers, and took 2310 to 2352 just after.
  The second acceptance listed nothing, but its replay sent 2310 to 2352 again. In all, 431 scores were abandoned without being listed.
- **Cause,** from the record and the workers' logs. `OutputInDoubt` compares the replay with records that the first acceptance had abandoned. They differ, so it gives up the right ones behind them too.
  `accept-loss` expects no difference, since this loss took no input.
- **Fixed where the sink shows a gap,** as in that run. A bin that has differed compares afresh behind a gap in its ordinals. Digests cover all earlier output, so an equal record there is right,
  and a consumer holds it aside until the gap is filled. A gap that was filled later does not count. One more run of that seed repeated no output.
- **Always listed now.** An acceptance lists the doubted offsets of a sink that has gone back, if the replay is compared with offsets that an earlier acceptance listed.
- **A replacement that was lost for good** let the abandoned record stand again. The leader now [stores the abandoned ordinals](../order-of-repeats.md#replacements-that-are-lost) after each replay, and the counts name them once the sink has a gap.
That costs one reading of the listed output, and one more step in the consumers' rule. `SinkLossTest.anAbandonedAnswerNeverStandsAgain` and `LostReplacementTest` show it.

**Still open:** a replacement that is lost for good before the leader has read it. That needs a second loss before the audit has ended, and a second acceptance that keeps the state or finds no restore point from before the replacement. `accept-loss` then lists the offsets to distrust.

| Way | Outcome |
|---|---|
| If the sink has a gap and no audit is stored, the counts name all listed records as abandoned. | Built and dropped. The abandoned answer no longer stood, but neither did the right one before it, which nothing sends again. |
| Find the abandoned records by the digests. | It cannot work. A digest shows that some earlier output differed, and not which. |
| Keep the state only as of the first acceptance until its audit is stored. | Not built. An audit can wait for a parked bin, and `--keep-state` would then drop hours of state. |
| Owners store each replaced ordinal before any checkpoint covers it. | Not built. It would be exact, but the list has no bound, and handoffs and takeovers would have to carry it. |

`SinkLossTest.norDoesItIfTheLeaderHadNotReadItsReplacement` is expected to fail.
