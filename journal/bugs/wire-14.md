# wire-14: under ACLs, a job is given another job's sink

- **Found by** the outside test of clients and formats.
- **How it shows.** The second job was created, and its output stopped after a kill.
- **Cause.** `TopicClaims` finds other jobs only among the topics that it may read.
- **Fix.** A job labels each of its sinks with a hash of its name, in the topic's `flush.ms` (`SinkLabels`). A sink that has been written to was always refused, and an empty one now is if it has another label. `delete` removes the label.
- **Options not built.** Consumers could not read a record that claims the sink. A marker names no job, so a creation that was cut short could not be given again. A consumer group needs another permission.
- **Cost.** An empty sink of a job that was removed by hand has to be deleted before another job may name it.
- **Sinks without a label.** There is none without AlterConfigs, or where the operator has set `flush.ms`. Such a sink gets the marker of a fence instead (`SinkMarkers`), which needs no further permission, and makes it a sink that has been written to. It comes after the job's record, so a creation that was cut short can be given again. An older job's sinks get a label or a marker from its leader.
  A marker stays when its job is deleted, so that sink has to be deleted too before a new job may name it.
- **Still open.** Two jobs that are hidden from each other, and are created within the same moment, both pass. Both have looked at the sink before either claims it. Kafka cannot change a setting on a condition, so labels cannot decide that.
  Offsets could, if the marker came before the record and only offset 0 won. That was not built: several nodes create one job at once, and would refuse each other.
- **Test.** `ClaimsUnderAclsTest`, in which `oneOfTwoJobsIsRefusedIfBothAreCreatedAtOnce` is expected to fail.
