# B-20 and J-18: Kafka goes back past an upgrade that added topics

- **Found by** a review of the manual and the journal.
- **How it showed.** While the nodes ran on, `accept-loss` never ended. The manual asked for a restart of all nodes.
- **Cause.** Only a coordinator that had just started compared the job's record with the store's copy of its wiring.
- **Fix.** A running coordinator does so whenever the record changes, and creates the topics again. All nodes then start afresh by themselves.
- **Failed attempt.** We first had the coordinators restart when the record lost topics. They then had fewer stages than the workers, and a worker's report of an unknown source ended each of them.
  That could also happen to a coordinator that was simply started then. It now ignores such a report, and mends the record before it starts afresh.
- **Cost.** One listing of the store for each change of the record.
- **Test.** `StoredExtensionsTest.soItDoesFromACoordinatorThatStillHasThem`, and `going-back/widened` on a real cluster.

## A source that somebody else has made again (J-18)

If the brokers let a producer create the lost source first, the job refuses that topic and names it. We leave that as it is, and it loses nothing.
Nothing proves whose the topic is. Unless the brokers stamp all topics, its records also lack the times of their arrival, from which a source takes their order, and no program can find those out later.
The operator deletes the topic, and sends its records again once the job has created it.
