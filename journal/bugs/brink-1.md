# brink-1: a loss that ends inside a batch was never reported

It came with the fix of [brunt-3](brunt-3.md), and was in no release.

- **Found by** the outside test of the last fixes before 0.6.0.
- **How it showed.** A lone broker's sink was cut inside a batch, with an empty segment behind it. The job did not start, `status` named no loss, and `accept-loss` refused.
- **Cause.** The broker hands out the stump of the cut batch, which looks just like a batch whose length is too great. `EdgeSearch` called that damage, and the reader asked for ever for a replica with a sound copy.
- **Fix.** Such a batch counts as lost if the leader is the only replica in sync, or if it still cannot find the landmark after each follower has had its turn.
- **Not chosen.** Undoing the fix of brunt-3 would halt a job that has two sound replicas.
- **Cost.** If no follower shows the landmark within its two seconds, a bad length passes for a loss, as it did before. The search is slow on a real broker: the first version of this fix searched a lone replica twice, and reported the loss about 57 s after `up`, against 2 s before there was a search. Only a leader with followers is now searched twice, and with a lone broker `up` named the loss within its 25 s.
- **Test.** `StandInTest.aLogThatEndsInsideABatchOnEveryReplicaHasLostIt`, with one replica and with three. On one real broker the loss was reported, and the job went on after `accept-loss`. Three real brokers were not tried.
