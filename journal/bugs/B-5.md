# B-5: a restore with more lanes broke a key's order

- **Found by** comparing the manual with the promises.
- **How it showed.** A key's output moved to another partition, so a consumer could read later output first, or miss a new partition.
- **Cause.** A restore kept the partitions only of compacted sinks.
- **Fix.** Every sink that is taken over keeps its partitions under any multiple of its lanes. Another number needs a new sink or `--move-keys`, unless the sink is empty.
- **Not chosen.** Routing output by key would take away the one partition for each lane on which scans and fences rest.
- **Cost.** More lanes no longer give the sinks more partitions, or a bridge more ferries, without `--move-keys`.
- **Test.** `SameKafkaTest.keysKeepTheirPartitionsUnlessTheOperatorLetsThemMove`. `SuccessorsAnswerAsOne` demands it across restores too.
