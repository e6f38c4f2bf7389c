# operator-4: two writers had one producer id

- **Found by** the outside test of the operator's tools.
- **How it showed.** Kafka was restored under a running job, and gave a new writer the id of a living one. 130 of 1,000 events had no output until that worker was restarted.
- **Cause.** The coordinator kept one link for each id. The older writer heard nothing more, and still got bins.
- **Fix.** The leader evicts an id that it hears from two threads, and every link of an id gets what is sent to it. Both writers start afresh.
- **Cost.** None.
- **Tests.** `ReusedIdTest`, `LinkTest.twoWritersWithOneIdBothHearWhatIsSentToIt`
