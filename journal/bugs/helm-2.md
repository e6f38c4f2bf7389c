# helm-2: A spare coordinator that was cut from Kafka showed no problem

- **Found by** the outside test of the operator's tools.
- **How it showed.** Only the spare's `/readyz` told of the cut. When the leader then died, later stages stopped, and neither documented alert fired.
- **Cause.** [E1](E1.md)'s fix counts only coordinators that workers do not reach, and a spare's metrics said only that it does not lead.
- **Fix of the alert.** A spare that is not ready reports `tidewater_problems 1`, with or without a leader. It also does so for a moment as it starts, until it has read who leads.
- **Fix of `status`.** Coordinators have no links between them, so the workers carry the news. One whose log has stalled for 10 s answers each heartbeat with `CutOff`, and heartbeats name it for the next second.
  Nothing more is sent while all is well.
- **Tests.** `EndpointsTest.aSpareWithoutKafkaRaisesTheAlertForProblems` and `SpareCoordinatorTest`
