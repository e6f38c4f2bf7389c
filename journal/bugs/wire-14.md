# wire-14: under ACLs, a job is given another job's sink

- **Found by** the outside test of clients and formats.
- **How it shows.** The second job was created, and its output stopped after a kill.
- **Cause.** `TopicClaims` finds other jobs only among the topics that it may read.
- **Fix.** A job labels each of its sinks with a hash of its name, in the topic's `flush.ms` (`SinkLabels`). A sink that has been written to was always refused, and an empty one now is if it has another label. `delete` removes the label.
- **Options not built.** Consumers could not read a record that claims the sink. A marker names no job, so a creation that was cut short could not be given again. A consumer group needs another permission.
- **Cost.** An empty sink of a job that was removed by hand has to be deleted before another job may name it.
- **Limit.** There is no label without AlterConfigs, or where the operator has set `flush.ms`. An older job's sinks get theirs from its leader. Kafka cannot change a setting on a condition, so two creations that label one sink in the same instant both pass.
- **Test.** `ClaimsUnderAclsTest`
