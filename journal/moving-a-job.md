# Moving a job to another Kafka

Offsets are the only thing that tells a restored job which records have counted, and they mean nothing in another Kafka. An outside test followed the manual's steps, and lost or doubled input in six ways (backup-3 to backup-8).

| Option | Verdict |
|---|---|
| Refuse at the restore whenever input is left. | Too late, since a final savepoint has stopped the job by then. |
| Refuse a final savepoint while producers run. | That is its usual use on the same Kafka, and the leader cannot know where it will be restored. |
| Copy the rest of the old topics into the savepoint. | It has no bound, and it still misses what comes after the manifest. |
| Have the final savepoint wait for all that the topics held at the command, and have the restore say exactly what is left. | Chosen. With stopped producers nothing is left. |

None of the others was built. The wait covers bridges by their offsets. For shared tables it is their whole delay, because a change that came late takes effect by its arrival, which no timestamp shows.

One case stays inexact. With arrival time and running producers, each lane is cut at its own place in the bridged topic, and neither an offset nor a timestamp divides the records.
The restore says so, and the way around it is another final savepoint on the old Kafka.

The decisions lie in `core.savepoint.Handover`, behind `TopicFacts`, so the simulator makes the same ones. `experiments/restores/move` follows the manual on real brokers.
