# calls-advice-1: a restore advised sending records to a call's answers

- **Found by** the [outside check](../outside-check-0.7.0.md).
- **Cause.** The topic of a call's answers is a source, and a restore on another Kafka says what the job lacks of each source.
- **Fix.** It leaves those topics out, since open calls are made again.
- **Test.** `AnotherKafkaTest.nobodyIsToldToSendTheAnswersOfCalls`
