# K2-7: Kafka's stock producer doubled inputs

- **Found by** [the runs with paused brokers](../doubled-inputs.md), and again by the outside check of clients' histories.
- **How it showed.** Inputs that were sent once were logged and counted twice.
- **Cause.** A deposed leader answered `OUT_OF_ORDER_SEQUENCE_NUMBER`. The producer then renumbered batches that the true leader already had.
- **Fix.** Tidewater's brokers never give that answer. `SequenceGaps` turns it into `NOT_LEADER_OR_FOLLOWER`, on which clients send the batch again as it is.
  The message begins with the true reason, so Tidewater's own writer still stops at a loss. A lease from the controllers would not do, since a broker can pause between the check and the answer.
- **On another Kafka** nothing on our side can help: the copy has new numbers, and equal contents may be two events. The manual's conditions for producers stay.
- **Cost.** After a real gap, a producer's sends fail only after `delivery.timeout.ms`. One more of Kafka's classes is changed at start.
- **Test.** `PlainTopicTest.aBatchThatIsOutOfSequenceIsToBeSentAgainUnderItsOwnNumber`. The script with paused brokers doubled nothing.

## Still open

On a Kafka that is not Tidewater's own, a stock producer can still log an input twice, and it then counts twice. No fix was tried.

It has no test yet. The copy is made between the producer and that Kafka, before Tidewater reads it.
