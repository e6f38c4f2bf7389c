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
A replacement that is lost for good before the leader has read it leaves no trace. That needs a second loss before the replay has ended, and `accept-loss` still lists the offsets.
