# guards-1: A deposed leader went on answering

- **Found by** the outside test of the guards.
- **How it showed.** Cut off from Kafka alone, it gave 27 of 31 statuses, minutes after it had been replaced, and commands sent to it failed.
- **Cause.** A leader stepped down only on reading its successor's claim.
- **Fix.** A leader whose log has stalled for the election's timeout is in doubt. Callers prefer any other leader, its janitor rests, and its status and metrics say that it cannot vouch for the job. It still answers if no other leads, so that an outage of Kafka is named.
- **Cost.** `running` is false while the leader has waited over 2 s for Kafka, even if workers have not. For those first 2 s a leader that is cut off still answers as before.
- **Test.** `PlanningTest.aLeaderThatKafkaDoesNotAnswerVouchesForNothing` and `ApiTest.aLeaderInDoubtAnswersOnlyIfNoOtherLeads`
