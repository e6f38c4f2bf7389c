# Asking replicas with a consumer's permissions

## The problem

A lease, a scan and a bridge each rest on a proof that a partition's leader has not been deposed, and the search for slow brokers compares the replicas' ends.
All of them sent ListOffsets under the debugging replica id, which followers answer and which tells of records that are not replicated yet.

Kafka's development branch demands ClusterAction for that request from 4.5 on. That is the brokers' own right, so few operators would grant it, and output would stop as the brokers were upgraded.
With a scripted broker that refuses as 4.5 does, no proof ended: each failed with `TOPIC_AUTHORIZATION_FAILED`. Kafka 4.5 is not released, and was not run.

## Options

| Option | Verdict |
|---|---|
| Ask for ClusterAction | It lets its holder pose as a broker. |
| An ordinary Fetch that names the epoch | Followers check the epoch, but nobody tells an end beyond the high watermark. Bridges and batches in doubt need that. |
| A Fetch from beyond the end, with the present epoch as the last fetched one | Any replica answers with where that epoch ends in its own log. But a client over its quota of bytes gets empty answers, so leases would starve just when a job is behind. **Chosen for the probe,** which can skip a round. |
| OffsetForLeaderEpoch | A leader tells its own end, and no quota of bytes applies. A follower checks the epoch and then says "not the leader". So does a broker from which the partition has been moved, which may know of a later leader. |
| The same, with each partition asked about again under the next epoch | Only a replica can call that epoch unknown, so the two answers together confirm exactly the named epoch. **Chosen for proofs.** |

Only the chosen ones were built. The verdicts on the others come from Kafka's source.

## What it costs

- There are as many requests as before. A proof's request has 12 more bytes or so for each partition. Nothing was timed, since no event waits for either request in steady state.
- The probe learns nothing from a follower until that has a batch of the present epoch, nor from a broker while it throttles the job.
- Proofs rely on Kafka answering a request's questions in turn, and on its checking the epoch before the role. Another implementation that did neither would stall proofs, and never pass a false one.
- Nodes of 0.6.0 still send the former request, so upgrade Tidewater before Kafka.

**Tests.** `DeposedLeaderTest`, whose brokers all refuse as 4.5 does, and `LeaderMoverTest` and `BrokerFailureTest` on real ones.
In one run of `experiments/slow-brokers`, both coordinators named the broker whose disk was slowed, and no other.
