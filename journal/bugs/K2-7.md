# K2-7: Kafka's stock producer doubled inputs

- **Found by** [the runs with paused brokers](../doubled-inputs.md), and again by the outside check of clients' histories.
- **How it showed.** Inputs that were sent once were logged and counted twice.
- **Cause.** A deposed leader answered `OUT_OF_ORDER_SEQUENCE_NUMBER`. The producer then renumbered batches that the true leader already had.
- **Fix.** Tidewater's brokers do not give that answer while they may be deposed. `SequenceGaps` turns it into `NOT_LEADER_OR_FOLLOWER`, on which clients send the batch again as it is.
  The message begins with the true reason, so Tidewater's own writer still stops at a loss. A lease from the controllers would not do, since a broker can pause between the check and the answer.
- **Cost.** A producer hears of a real gap only [once the broker has made sure that it leads](vault-2.md). One more of Kafka's classes is changed at start.
- **Test.** `PlainTopicTest.aBatchThatIsOutOfSequenceIsToBeSentAgainUnderItsOwnNumber`. The script with paused brokers doubled nothing.

## Still open

On a Kafka that is not Tidewater's own, a stock producer can still log an input twice, and it then counts twice. The engine sees only the log, and the log does not say.

- **It cannot recognise the copy.** Take a producer that sends X, and another that sends X twice in one millisecond, whose second batch is renumbered after a true gap or a time-out.
  Both leave X at epoch 0 and X at epoch 1, sequence 0, byte for byte. One has one input and the other two, so any rule is wrong for one of them.
- **It cannot refuse the producer.** Its settings are not in the log, and a new epoch is no sign of harm: each expired batch brings one, and so can each transaction.
- **Not built.** Holding back only a batch that equals a recent one of an earlier epoch, times included, would seldom hit good input. It is still a guess, and a lane's checkpoint would have to keep every producer's last batches.

`RenumberedBatchTest` sends such a pair, and was expected to fail. The manual's conditions for producers exclude it, and so does `dropRepeats`.

**Closed** as [an assumption of the fault model](../fault-model.md), which also names the tests of what is still detected.
