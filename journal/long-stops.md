# Stopping for longer than the sinks keep records

## The problem

A restart is a takeover: the successor reads the sinks from the checkpoint on, to find where output ended. After a stop of over
seven days Kafka had deleted those records. The bins then stayed stopped for good, with all their state, although nothing had
gone wrong. This was known from reading.

## Options

All by reasoning.

| Option | Verdict |
|---|---|
| Take a last checkpoint | Its offsets in the sinks are asked for first, and other writers go on appending to the same partitions. Those records expire too, and the scan cannot know that they were not its own. A stop would also wait for the store. |
| Keep sinks for ever, and have the leader trim them | Also covers a crash. But sinks are the users' topics, they may exist already, and their owners set `retention.ms`. |
| Send again what may have been sent | Doubles output. |
| **A stopping writer records its cuts** | Chosen. It waits for its acknowledgements and appends one record to each ledger. |

`Parked` ends no tenure. The writer is fenced as after a crash, and only then do its cuts count, with the fence's offsets as the
place where the next scan starts. So the rules of tenures, their history and the wait for workers at a start are all unchanged.

A job that is *killed* and then left for longer than its sinks' retention still cannot know what it had sent. Nothing anywhere
records it. Its bins stop and say why, until an operator accepts that some output may be repeated.

We first left that to the command for [logs that go back](gone-back.md), without trying it. A check from outside found that the command saw
no loss to accept, so the job still stopped for good. A scan now reports the expired records as one.

The simulator found two faults in parking. It did not read the ledger, so its last output could wait for ever for a lease on the sink. And it
went on waiting after the writer had been evicted.
