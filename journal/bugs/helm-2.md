# helm-2: A spare coordinator that is cut from Kafka showed no problem

**Open** for `status` and the dashboard. The alert is fixed.

- **Found by** the outside test of the operator's tools.
- **How it showed.** Only the spare's `/readyz` told of the cut. When the leader then died, later stages stopped, and neither documented alert fired.
- **Cause.** [E1](E1.md)'s fix counts only coordinators that workers do not reach, and a spare's metrics said only that it does not lead.
- **Fix.** A spare that is not ready reports `tidewater_problems 1`, with or without a leader.
- **Cost.** It also does so for a moment as it starts, until it has read who leads.
- **What is left.** Nothing carries a spare's state to the leader. That takes a new message on the links, which was not tried.
- **Tests.** `EndpointsTest.aSpareWithoutKafkaRaisesTheAlertForProblems`, and `SpareCoordinatorTest` for what is left.
