# brokers-5: four of five brokers left partitions without a leader

- **Found by** the outside test of the brokers.
- **How it showed.** After all were killed and four came back, 11 partitions had no leader. The reason given was false, and only the fifth broker could end it.
- **Cause.** A broker that joined lost its disk's trust until it was in sync, which took leaders, which took trust.
- **Fix.** Trust is gone: see [brokers-2](brokers-2.md). The four wait, and name the fifth and `go-on-without 4`. After that command every partition gets a leader.
- **Cost.** They do not go on by themselves.
- **Test.** `LostDiskTest.twoBrokersWaitForTheThirdUntilAnOperatorGoesOnWithoutIt`, with three brokers. The script, with five, now gives the command and looks for every record.

## Still open

A second reading showed that the wait is not always needed. The argument of [K2-28](K2-28.md) needs the absent broker to form a quorum with one whose disk is old, which only a controller can.
With all three controllers back, the in-sync replicas are known, and two of them that are present suffice. `Witnesses.demand` still asks for every replica, so partitions wait for `go-on-without` although nothing is lost.

We tried it. Each partition carried its in-sync replicas from the metadata log, and an absent replica was not waited for if all controllers and two sound in-sync replicas answered.
In one run, four brokers were killed and the three controllers came back. Within 15 s all four partitions had a leader, with no command. The change was still undone, for these reasons, which come from reasoning and not from runs:

- **It gives up records that the wait keeps.** If a topic is not synced and the controllers lose power together, both of their copies may lack the last records, which the absent broker still has. It would cut them off when it came back.
- **It ends only some of the waits.** A broker that is no controller joins later, when Kafka may already have shrunk the in-sync replicas of a partition with no leader.
- **It changes what brokers send each other,** which was not tried with 0.5.0.

`CatchUpTest.twoReplicasGoOnWithoutABrokerThatIsNoController` is expected to fail. It shows the rule without Kafka running, and with a fix it has to name those replicas too.

## Records that a reader missed right after the command

One run read right after that election, missed 238 acknowledged records, and did not read again. Such records are late, and not lost.

- **Cause.** Kafka notes its high watermarks every 5 s, so a leader that was killed starts with an old one. It raises that only once two replicas are in sync. The script read with `kcat -e`, which takes a fetch's high watermark for the end.
- **Why nothing is lost.** `CatchUp` and `Steward` choose by the logs' ends, and followers cut their logs by leader epoch. None of them goes by the high watermark.
  Kafka refuses to give a partition's end while that lags, so a job's `Log.endOffset` waits, and `Continuity` takes no short answer for a loss.
- **The run.** Five brokers were killed, and only three came back, which keeps two partitions at one replica in sync. After `go-on-without 3 4`, `kcat -e` missed 165 of 1,529 records. All 165 were in their leaders' files,
  and both leaders refused to give an end. That was the same after a second kill of all. Once a fourth broker was in sync, `kcat -e` missed none, and nor did a reader that had stayed.
  A job that was started meanwhile sent each record once, and reported no loss.
- **Not shown.** The files of the run with the 238 were not examined.
