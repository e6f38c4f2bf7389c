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

## The rules and limits in 0.5.0

| The other two controllers | The broker |
|---|---|
| Run, and have a leader | Joins, whatever is on its disk. Kafka brings it up to date before it counts as a replica. It first copies the longest log of each partition that has no leader. |
| Both answer, but have no leader, as when all were down | Waits if any disk is known to be bad. Otherwise it copies the longest log of each of its partitions. The two with the latest metadata start, and the third then joins them. |
| One or both do not answer | Waits. |

A fourth or later broker waits until the controllers have a leader, and joins it. In a cluster of two, both are controllers, and it stops when either does.

One disk that is empty, old or damaged heals by itself while the two other brokers run, within the limits. A broker first reads all its logs, so a start takes longer the more it holds.
A log that has a damaged file or batch, or lacks a segment, is moved into a folder that ends in `-stray`, which you can delete
once the broker is in sync. An index that does not match its segment is rebuilt. One that goes bad while the broker runs is not believed, and is emptied if it contradicts a new batch, or else rebuilt at the next start.

### When brokers wait

Every acknowledged record was on two disks, and nothing on a disk proves that it is current. So the metadata, and each partition that has no leader, waits while:

- **A replica does not answer.** Two running brokers carry on without the third for as long as need be. But if one of them then restarts, or all were down, they wait for it.
- **A replica's disk is empty, damaged or seen to be old.** The right one may only be unmounted, and the other two cannot prove that they have all of its records. Such a disk counts as bad until its broker is in sync again.
- **Only one controller's disk has the latest metadata.** Two ran until the end, so one disk is empty or old while the third broker lagged, and the first may be old too.

### Syncing

Every topic is synced unless it sets `flush.messages`, including those for transactions and consumers' offsets. A job's pulse is not, nor are the topics of a `replicated` job.

Kafka by itself syncs a segment and its two indexes after each append. Tidewater's brokers sync only the segment before they
acknowledge. The indexes are synced when the segment is full or the broker stops, and are rebuilt after a crash.
On a lone broker and in a compacted log, a roll waits until the full segment is synced, even in a topic that does not sync its appends.

### Limits

- A record is lost if both disks that acknowledged it go back unseen, as with snapshots of two brokers from one moment. Tidewater assumes that this does not happen.
  Replace a disk with an empty one, and never with a snapshot.
- A broker checks its disk when it starts. It serves a batch that goes bad while it runs. A lone broker whose last segment has a bad offset or epoch names that log, and waits until you restore its folder.
- A lone broker knows of a lost segment from a list in the log's folder. Without a list, as after a crash while Kafka was opening that log, it looks for gaps between the segments of every topic that is not compacted.
  It may then ask once more about a gap that you have given up.
  It does not see the loss of a whole folder, or of the end of the last segment. A job reports those.
- If all disks are empty, the brokers found a new cluster, which has no job. A disk of the earlier cluster is never mixed
  with it: that broker waits until the others have their disks again.
- The brokers' exchange needs their ports as Tidewater sets them up, with neither TLS nor a login. In a cluster of two or more, a broker
  whose `broker.` settings secure either port refuses to start. Whoever reaches either port can read every record. A lone broker's quorum port lets no other machine in.
