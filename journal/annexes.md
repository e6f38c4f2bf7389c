# More lanes without more partitions

A resize or a restore used to give a source a partition for each new lane. In one run, records that librdkafka had confirmed were then in no partition ([lanes-1](bugs/lanes-1.md)).
A new leader refuses a producer's first batch because it is not ready, and takes the second, since it lets an unknown producer begin at any sequence.

## Options

| Option | Verdict |
|---|---|
| Have the operator say that the producers are ready, with `--add-partitions` | Built first, and deleted. Nothing checked the claim, and a plain `resize --lanes` failed. |
| Prove that no producer is active, and otherwise refuse | An idle producer can begin at any moment, and a job under load could never be resized. |
| Have the broker demand that a producer begins at 0 in an empty partition | That is Kafka's own fix (pull request 23234). Version 4.4.0 lacks it, and we do not choose users' brokers. |
| Have each added lane read its parent's partition for good, and keep its own keys | It would need no copies. But lanes would share offsets, control records, trimming and losses, and no worker would read less than before. Not built. |
| Keep the added lanes in a topic of the job, and forward their records | Chosen. |

## The design

A source with 4 partitions and 16 lanes has lanes 0 to 3 in its own topic, and the rest in its *annex*, `JOB.lanes.SOURCE.N`. Only Tidewater writes there, and its appender sends a first batch alone.
The engine needed no new rule. Producers with stale metadata had always been served by forwarding, and now that state lasts.

- Each lane has the partition with its own number, so an annex's first partitions stay empty. Much code takes a partition's index for its lane, and a few idle partitions were the smaller risk.
- Such a source is `ANY`, whatever it declares. That follows from the layout, so the two version numbers by which a resize used to say it are gone.
- A restore never reads the former annex. It holds only copies, which the new job makes again.

## What it costs

With four times the lanes, three quarters of the input is written to Kafka twice: 63,600 of 85,856 inputs in the run below. All input still passes through the first lanes, so a resize cannot relieve a source whose partitions are its limit.
A source that declared `JAVA` also gets the latency of `ANY`. The way out of both is a final savepoint, partitions that the operator adds while the producers are stopped, and a restore.
Producers that place keys as Java does have a share of 1 - partitions / lanes of their records copied. Others have about 1 - 1 / lanes copied, with an annex or without.
Each copy has its original's key and value, and a header with a name of 16 bytes and about 28 bytes of origin and signature. Those figures follow from the layout and the format.

Stored bytes and thread CPU time have not been measured. `experiments/resizes/annex-cost` is written for that, but has no recorded run, since the machine was losing 30 to 50% of its processor time to its host.
The waits in [the resize's entry](resizing.md) were measured before this change.

## What is left

- Adding partitions to a running job's source stops its bins, as it always has, but only after some seconds ([lanes-2](bugs/lanes-2.md)).
- The race is Kafka's, and can meet a producer's first batches to any partition whose leader is not ready, as in a topic that has just been created. No reader can see a batch that was never logged, so the guarantees state it as a condition on producers.

## Runs

The simulator's resizes and restores now fail if a source has gained a partition. `experiments/resize-promises` has its producers back at five requests in flight.
Its scene `life` takes 4 lanes to 16, upgrades, resizes again and restores. All 955,598 records were right, and producers only ever saw 4 partitions. Output waited up to 1.8 and 2.0 s, on four busy cores.
The first attempt never got past dividing, because it asked Kafka whether the annex could grow before it had created it.
The scene `kills` of `experiments/resizes` had all 597,754 outputs right, with all nodes killed at the takeover from 4 lanes to 16.

Both ran before the simulator found a loss in this design (seed 546 of `ResizingTest`). A restore can now go back to fewer lanes, as from 6 to 2. After a resize to 6 again, an added lane took the copies before its splice
for records that the first job's lane of that number had rejected, since their negative offsets lay below any bound. That is [splice-3](bugs/splice-3.md).
After that, 40 seeds with resizes, 60 with restores and 150 others passed.

A restore at first refused a source to which the operator had added partitions. The scene `grown` of `experiments/restores` now takes that way, with kills, and all 228,290 outputs were right.

At 09e910cb, 56 further seeds with resizes passed, every 50th from 100046, and so did the chain of seed 436. Six other chains had passed before the second fix of splice-3. A chain is costly: that of seed 436 took about five minutes of CPU time.
The scene `annexed` of `experiments/resizes` has not run to its end. Its first version cancelled a resize so late that the takeover won. The second saw a cancelled resize leave no annex, and we ended it when its next resize could not catch up on the starved machine.
