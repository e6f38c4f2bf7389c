# A-1: one paused worker stopped a source with the default partitioning

- **Found by** a comparison of the manual with the brief.
- **How it showed.** Other workers' keys waited until it was back or evicted.
- **Cause.** The same as that of [engine-4](engine-4.md).
- **Fix.** A [spare forwarder](../spare-forwarders.md) on another worker.
- **Cost.** Other keys still wait until the spare is named, which takes 0.2 to 0.6 s by the leader's limits. The source still needs a leader.
- **Tests.** `SlowWorkerTest.aFirstStageWithTheDefaultPartitioningAnswersWhileOneWorkerIsPaused`, and `ParkedForwarderTest.misplacedEventsAreAnsweredDuringTheirForwardersPause`.
