# E1: A dead spare coordinator or broker showed nowhere

- **Found by** the outside test of operators' views.
- **How it showed.** `status` had no problem while the next failure would have stopped the job.
- **Cause.** Only the leader has a pulse, and nothing reported brokers that are out of sync.
- **Fix.** Heartbeats name the coordinators that a writer does not reach, and one that none reaches is a problem. So is a broker that is out of sync for a topic that the leader uses. The rest of E1 is [dashboard-3](dashboard-3.md) and [dashboard-7](dashboard-7.md).
- **Cost.** One more field in a heartbeat.
- **Test.** `SparesTest`, `LinkTest.aWriterKnowsWhichCoordinatorsItDoesNotReach` and `BrokerFailureTest`
