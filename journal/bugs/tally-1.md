# tally-1: a deposed leader was believed about a partition's end

- **Found by** the outside check of clients' records.
- **How it showed.** A bridged partition's leader was cut off from the other brokers, but not from the workers. Prompt records that went to its successor took a time up to 0.6 s later, and window totals were wrong.
- **Cause.** The old leader had not heard of the election and went on giving its old end. `Drainage` took that as proof that the partition was idle.
- **Fix.** `EndProof` puts each question to every in-sync replica, under one leader epoch. A successor is one of them and refuses that epoch, so the question waits for the new leader. Most replicas would not do: a follower can be cut off with the leader.
- **The same mistake,** found by reading and shown only in unit tests. These now use `Log.provenEnd`:

| User | What a low end did |
|---|---|
| `ExchangeScan` | An input was rejected although an exchange had its output |
| `TailReader` | A takeover's replay check, or `accept-loss`, missed an exchange's latest records |
| `EvictionCheck` | A writer got a lease although it had been evicted |
| `AddedPartitions` | In a job of 0.1.0, a key's records overtook its older ones |
| `RewindSearch` | Records that had survived a loss were taken for new ones |
| `KeyInspector` | `key` answered before earlier input was applied |
| `Intents`, `TopicClaims` | A new job took a topic that was used, or that another creation was taking. Only their query, `BlockingLog.end`, has a test |
| `Histories` | `owners --history` lacked the latest tenures. It has no test |

- **Left as they are.** A low end only makes a later read start earlier in `Checkpointer`, `Marker`, `Stillness`, `SinkScan`, `FenceWatch`, `Election` and `LedgerCursor`. `Resumption` takes the highest of it and a fence, `PartitionWatch` ignores it, and `WriteOnceRecord.read` settles nothing. What `SendGuard` sends to a deposed leader is never replicated. `Startup` only waits longer, and `JobCreation.hasRun` is misled only by a leader that was deposed before the job's first record.
- **Cost.** Each such question takes one request for each in-sync replica, side by side. While one of them is silent, a bridge's clock, leases, rejections and takeovers wait until Kafka drops it, as appends do. A worker that alone cannot reach a follower is evicted after about 22 s ([ends-2](ends-2.md)).
- **Still open.** The in-sync replicas are those that a broker last named. A successor goes unasked only if it joined them later, and all that were named have missed its election.
  That lasts until the worker's metadata comes from a broker that knows. No fix was built: asking every replica would stop a bridge for each dead broker, and a stale broker cannot say which are alive.
- **Tests.** `DeposedLeaderTest`, `RejecterTest.notEvenIfADeposedLeaderOfTheExchangeLacksItsRecord`, `TailReaderTest`, `EvictionCheckTest`, `AddedPartitionsTest`, `RewindSearchTest` and `KeyInspectorTest`.
  `DeposedLeaderTest.aSuccessorThatJoinedTheInSyncReplicasLateIsAskedToo` is expected to fail.

**Ended** by [asking every replica](../proving-an-end.md). That test now passes.

## A record that only one broker has

A silent replica that was out of sync was excused after 300 ms, although it might be a new leader with records of its own. A bridge now waits for every replica that Kafka lists as alive.
The test is `DeposedLeaderTest.aBridgeWaitsForALiveReplicaThatMayBeTheOnlyOneWithARecord`.

## A replica that is listed as dead

If every broker that a worker can reach says that a replica is dead, the worker gets the same answers whether it is, or has come back and been elected unseen.
The bridge went on, so a record that only that replica had counted as arriving later. This was first called a limit, and a second reading showed that it is none.

- **Fix.** While a replica is listed as dead, `EndProof` reads the topic's `min.insync.replicas`, at most every two seconds. If that is 1, or the job may not read it, a bridge waits for that replica too. The wait is no stall, so no worker is evicted, and `status` names the broker.
- **Cost.** Such a topic's bridge stands still for as long as one of its brokers is down. A topic with one replica never waits, and nothing is asked while all replicas are alive.
- **What it rests on.** The setting is the one that the reachable brokers know. If an operator lowers it while all of them are cut off from the controllers, only waiting for every dead broker of every topic would be safe.
- **Tests.** `DeposedLeaderTest.aBridgeWaitsForAReplicaThatIsListedAsDeadAndAloneHasARecord` and the two cases after it, and `HeartbeatsTest`.
