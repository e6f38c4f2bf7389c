# Going on without a slow follower

## The problem

An append waits for every replica that is in sync, and Kafka drops a follower only when it is 3 s behind. So a slow broker holds up its trio even [after it has lost its leaderships](slow-brokers.md).
[With 48 workers](a-tenth-of-the-size.md), one broker that ran for a tenth of the time kept the scores' p99 near a second or above until the fault ended. That was the largest gap of that run.

## The options

| Option | Outcome |
|---|---|
| Commit once two of three replicas have a record | Not built. Kafka elects any replica of the in-sync set, so each must have every committed record. |
| A lower `replica.lag.time.max.ms` | Not built. It measures against the leader, so a pause of the leader or a closing would drop both followers and stop all appends. A dropped follower also returns at its next catching up. |
| The coordinators' verdict, passed on as a topic's setting | Not built. It needs further rights, takes 1.4 s to begin with, and would stay in force if they died. |
| **Each leader compares its two followers** | It needs no message, and two followers of one leader are a fair trial. |

Every 20 ms, a leader notes whether one follower still lacks a record that the other had 20 ms before. One that does in 20 of the last 50 rounds, and four times as often as the other, is slow.
Two of Kafka's own questions then get another answer: it counts as behind, and may not rejoin. Kafka's controller makes the change as usual, so every rule about elections and commits is Kafka's.

- It applies only to a partition of three replicas with `min.insync.replicas = 2`, and only while the other two are in sync. If one of those leaves, the slow follower may return at once, and it has gone on copying.
- It returns five seconds after it has stopped trailing, or as soon as the other one is slow. A broker that has restarted has no past, and one that is catching up is not judged.
- **The price is the third copy.** While a follower is left out, a record is confirmed when two machines have it, and the third has it a moment later. The guarantees promise two.

## What was measured

These are `bench G3 G3-follower G3-disk --seconds 8`, side by side on ten to twelve cores each of a machine that ran nothing else. Old and new ran in turn, three times, and differ in this alone. Every output was right.
The cores were nearly full, so trust only large differences.

| | Waiting for it | Going on without it |
|---|---|---|
| A follower runs for a tenth of the time: scores' p99 once it is named, over the steady one | 1.7, 2.2, 2.7 | 0.6, 0.2, 0.5 |
| Seconds until every sink is prompt | 0, 18, 16 | 0, 0, 1 |
| A leader does: that ratio | 1.8, 2.2, 1.6 | 0.6, 0.4, **3.3** |
| Seconds until prompt | 7, 18, 5 | 6, 4, 5 |
| A leader's disk takes 20 ms for each call: the longest score, s | 9.0, 9.0, 8.4 | 3.0, **12.1, 11.4** |
| The longest alert, s | 5.0, 5.0, 6.2 | 2.6, 4.5, 3.8 |
| Seconds until prompt | 17, 15, 15 | 4, 13, 12 |

A ratio under 1 probably means that the slowed broker left the others more of the cores. A prompt time of 15 s or more is about the end of the run.

## What is left

**A slow leader still misses the target of 2 s.** One run with a slow disk was traced through Kafka's metadata. The healthy leaders had left the slow broker out within about a second.
But it had also left out a healthy follower, which it served last. Its leaderships moved after about 2.6 s, that follower was back 0.3 s later, and the slow broker was out of every set after 3.3 s.
The workers' own accounts showed waits of 2.6 s at most, and the consumer saw 5.3. So the rest probably arises in Kafka's consumer, which stays with a former leader until that has learned of the change. That was not proven.

## When the slow follower is the controller

`SlowFollowersTest` once failed on a starved machine, with an append that had waited for two minutes. Its logs were gone, but sixteen more runs took about 14, 45 or 85 s, and the logs of those showed why.
A leader has one request for a change of an in-sync set in flight. If the follower that stands still is also the active controller, that request waits for Kafka's 30 s, although another controller leads after one.

Lowering `controller.socket.timeout.ms` would also repeat users' forwarded requests, and a repeated creation of a topic fails. So a patch gives that one channel two seconds. Kafka already treats a repeated change as stale.
With ten such tests on four cores, sixteen runs took 64 to 176 s without the patch, on a third of a core each, and sixteen took 46 to 66 s with it, on half a core each. Most of that is the brokers' start.
The two minutes did not recur in either, so several such waits in a row are the likely cause, and not a proven one. The test now gives Kafka's own time-out an hour, so that it cannot end the wait.
