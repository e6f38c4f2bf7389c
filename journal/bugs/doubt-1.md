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
- **Still open where abandoned records hide the gap.** If the sink holds the abandoned ordinal 1 and then the right ordinal 2, the replay sends both. By the header's rule, its ordinal 1 abandons
  the ordinal 2 before it. Dropping every equal record would therefore turn a repeat into a loss for a consumer that follows the rule, and was rejected.
- **Suspected from the code, and not shown.** Only the owner's memory says that a bin has differed. A successor that takes over just between those two ordinals would find ordinal 2 equal, and not send it.
  The sink would then be right, but a consumer that follows the rule would discard that record.
- **Design for the rest.** Put the acceptance's number in the header. A consumer and `SinkPrints` can then treat a record as following a gap if its predecessor was abandoned by that acceptance,
  provided that the header also has the predecessor's digest to tell so. That changes a format and lengthens records, and has not been tried.

**Ended** by [one rule for standing output](../standing-output.md): a record now replaces only the one of its own ordinal, so no owner has to remember that a bin has differed.

**Still open:** an abandoned record passes for standing if its replacement is lost and too old to be made again. `accept-loss` names those offsets. `OpenLossBugsTest.anAbandonedAnswerNeverStandsAgain` is expected to fail.
