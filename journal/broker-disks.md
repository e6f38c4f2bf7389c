# Brokers with empty or old disks

## The problem

With 0.1.0, one broker that came back with an empty or old disk could make the other two cut their logs to match it, in
`synced` mode, and nothing showed it. Two ways were found.

| Steps | Lost |
|---|---|
| Kill all three. Bring one back with an empty or old disk. | About one time in three: all 20,131 inputs, or 15,561 with an old disk |
| Pause C. Empty B, pause A, wake C, start B, wake A. | At least 15,820 of 111,165 |

Kafka 4.4's source explains both.

- A broker that registers after a crash leaves a partition's in-sync and eligible replicas (KIP-966). When all have left,
  `PartitionChangeBuilder` elects the *last known leader*, even with unclean election off, and looks at no log. No setting
  turns that off. While the controller fences dead brokers one by one, it passes leadership among them, so the last known
  leader is often just the broker that was slowest to return.
- A voter grants its vote to any log that is no shorter than its own, so an empty one elects a stale controller.
- The marker of a clean shutdown was less of a danger than expected. It holds the broker's epoch, and an old copy's does not
  match the latest registration. That is only true if the metadata itself has not gone back, so the vote comes first.

## Options

Only the last was built. The others fell to the source, not to measurements.

| Option | Why not |
|---|---|
| Refuse to format an empty folder | It does nothing for an old disk, and makes each replacement a job for an operator. |
| A dynamic quorum (KIP-853), where a voter is a directory id | An old copy has the same id. Existing clusters have a static quorum, and the election of partitions' leaders stays as it is. |
| Turn eligible leader replicas off | The last in-sync replica then always leads when it returns, which is the same fault. |
| Elect among the intact brokers before the third returns | It needs somebody to know which are intact, and fails when the bad disk starts first. |
| Hold back a broker until the partitions on which it is behind have leaders | After a power cut each broker is behind on some, so all would wait. |
| Change Kafka's election in our JVM | It ties us to the inside of one private class, and still needs the logs compared. |
| **Compare disks before Kafka starts, and copy what is missing** | Chosen. Kafka's assumption is made true, so whomever it elects has the longest log. |

## Decisions within it

**Metadata is not copied.** It is enough to order the starts. At most one voter that is behind may run before there is a
quorum, and Raft then elects the longest log. A test goes through 343 combinations of disks and running brokers.

**A live quorum is proved by a new commit.** A leader that wakes from a pause answers `DescribeQuorum` as if nothing had
happened. So the starting broker waits until the committed offset passes the log's end as it first saw it. This uses only
Kafka's own requests, so it works beside brokers of 0.1.0 in a rolling upgrade.

**No third port.** Any number derived from the two configured ones collides in somebody's layout, or meets a firewall
during an upgrade. Tidewater listens on the quorum port itself and passes Kafka's connections on over loopback. Only
metadata and heartbeats take that hop, and no event does.

**Longest means the latest epoch, and then the offset.** An epoch in which a replica led without being written to counts
too. Such a leader has committed its older tail, and a deposed leader's unacknowledged batch would otherwise replace it.

**When only two come back.** In theory they can never know. If B's disk is from the moment when C stopped, then B and C look
just as they would after a power cut, whatever A and B did since. Always waiting is the only rule without a hole. But then one
dead machine and any restart stop the cluster, which Kafka alone survives. Two tests narrow the hole instead:

- The metadata logs must end within 5 s of each other. That catches any old disk but one from that very moment. It was
  not enough, because a backup taken while everything is down is from exactly that moment.
- Each disk must be the files on which its broker caught up, going by an inode and its time of change, which no copy keeps.

What is left is a snapshot of a whole device, taken in those seconds and restored while the third broker is absent. The price
is that two brokers that stopped at different times wait for the third, even when they have everything. We considered letting
a running broker vouch for one that it had seen fenced, and left it, since any snapshot from that broker's absence would then pass.

**The 30 s wait for an absent leader** is a judgement. In `synced` mode the two that are back have everything at once. In
`replicated` mode the third may have more after a power cut, and machines do not boot together.

**Several secured brokers are refused.** The manual of 0.1.0 said that these brokers have neither TLS nor a login, but `broker.` settings could give
them both. The comparison's requests have neither, so such brokers would have started once and then waited for ever at a restart. Teaching those
requests to log in would not be enough: the quorum port hands out whole logs, so it would need the same login, or it would undo the security. A lone
broker compares with nobody, so it may be secured, and it hands out no records.

## What went wrong

- The first version crashed a former controller leader with an empty disk. Its peer told it that it led, and Kafka halts on
  that. The same steps had passed once before, so the trial now picks the leader on purpose. A broker now starts one epoch beyond
  the latest that its peers know, if its own disk is behind, which also keeps it from voting twice in an epoch.
- We expected the last known leader to be elected as soon as it registered. With a new disk that happened only at Kafka's
  periodic election, after up to five minutes. The active controller now asks for that election every second.

## Runs

On one busy machine, with `experiments/broker-disks/run.py`. Times are from the last start until 3,000 more records were
acknowledged. They include starting the JVMs, and say only roughly what to expect. No record was lost in any run.

| Scenario | Writing resumed after |
|---|---|
| An empty or old voter beside a stale one, once the third wakes | 3 s, in each of three runs |
| All killed, and the empty disk starts first | 9 to 11 s |
| All killed, and two disks empty | 12 to 14 s, but for the crash above |
| All killed, and only two come back | 9 to 10 s, or 38 to 39 s where the absent one was to lead |
| Five brokers, all killed, and one disk empty | 9 and 12 s |
| A stopped upgrade from 0.1.0, and then an old disk from before it | 5 to 9 s |
| A rolling upgrade from 0.1.0 | 1 to 2 s after each restart |

`chaos --seed 5 --faults 12`, limited to the four new faults, killed workers and a blackout, kept every promise for 162,597
inputs. Its longest wait for a score was 23 s. So did `chaos --seed 11 --faults 36`, of every kind, for 263,036 inputs.
None of these runs dropped unsynced writes, and their logs were small.
