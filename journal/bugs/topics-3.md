# topics-3: a shared table noticed a new partition late

- **Found by.** The outside test of topics and connectors. The outside check under load met it too, as witness-1.
- **Symptom.** Changes in a new partition took effect up to 4 s late, and an older value could win for good.
- **Cause.** Time was settled by the known partitions alone, whose count was up to 5 s old.
- **Fix.** The feed neither takes a change nor settles a time beyond the last count (`PartitionCount`, which the bridge uses too), and it asks again with each probe.
- **Cost.** Four requests for metadata a second, from the leader.
- **Test.** `TableFeedTest.aChangeInAPartitionThatIsNoticedLateKeepsItsTimeAndOrder`.
