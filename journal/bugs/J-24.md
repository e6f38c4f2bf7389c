# J-24: a slow remote tier was reported as a loss

- **Found by** reading the reader's code, and shown against a scripted broker.
- **Cause.** A remote read that times out gives an empty answer, as a hole at a log's end does. A broker that cannot say what is on its own disk was taken to have no tiers.
- **Fix.** Such a broker's empty answer proves nothing, and the reader asks again.
- **Cost.** Before Kafka 3.5, a true hole at the very end of a partition is reported only once a record follows it. Its readers wait until then.
- **Test.** `OtherKafkasTest.aRemoteReadThatTimesOutIsNoLoss`.
