# topics-5: a shared table did not know its topic's identity

- **Found by.** The outside test of topics and connectors.
- **Symptom.** A topic that was made again with fewer partitions stopped the job for good. One that was made again and compacted during a stop passed for the old one, whose rows stayed (topics-8).
- **Cause.** Only a landmark told the two topics apart, and compaction excuses a missing landmark.
- **Fix.** `TableProgress` records the topic's id, and the feed compares it before it opens any partition. Progress from 0.5.0 has no id, and takes the present one unless partitions are missing.
- **Cost.** None.
- **Test.** `TableFeedTest.aTopicThatWasMadeAgainIsKnownByItsId`.
