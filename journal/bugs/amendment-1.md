# amendment-1: the job stalls if Kafka goes back to before an upgrade that added topics

- **How it shows.** `accept-loss --yes` succeeds. Then the bins wait for ever "for version 2 of the job to be loaded from the store", which is not what they lack.
- **Cause.** The store remembers the version, but only the job's topic had the amendment with its wiring. That is gone, along with the new topics, so nodes start with a layout that does not cover the version.
- **A way out, in part.** Giving the same `upgrade` again made the topics and the amendment anew, and some bins ran. The new topics were then reported as lost. Accepting that second loss was not tried.
- **What a fix needs.** The job has to be extended again from what the store knows, before the loss is accepted.
- **Test.** `ReshapingTest.theJobsRecordGoesBackWithIt`. `experiments/successions/run RELEASE loss` showed it on real processes, where its second savepoint never ended.
- **The record's other amendments** [go back with Kafka too](../lost-upgrades.md#the-other-amendments).
- **Ended** by a copy of each wiring in the store (`StoredExtensions`). A coordinator that starts with an earlier one makes the topics and the amendment again and restarts, and no loss is accepted until then.
  The wiring is not worked out from the stored versions, because an upgrade that was cut short leaves stages that no version names, and later stages are numbered after those.
- **On real processes** the scene then ran to its end, and all five sinks equalled the model, once that began version 2 at the acceptance, when the lanes heard of it again. No reject was missing.
  That late beginning was [amendment-2](amendment-2.md).
