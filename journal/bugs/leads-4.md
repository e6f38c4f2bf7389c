# leads-4: a savepoint was sealed after a loss

- **Found by** reading the code, and then shown from outside. J-11 is its milder form.
- **How it showed.** A savepoint waited for its disk while Kafka lost input that it covered. It became whole after the acceptance, and a job that was restored from it passed over 100 new records.
- **Cause.** Landmarks were taken with the manifest, of whatever then lay at those offsets. No halt failed a savepoint that was being sealed.
- **Fix.** The leader takes them once every bin is exported, proves them by the landmarks of the cut and of the logbook, and records them in its ledger. A halt or an acceptance fails a live savepoint until it is whole. See [sealing savepoints](../sealing-savepoints.md).
- **Cost.** A savepoint makes a few small requests for each partition, and waits while an in-sync replica is silent.
- **Test.** `SameKafkaTest.aLossFailsASavepointThatWaitsForItsManifest` and `aLossThatOnlyTheCutHasSeenEarnsNoLandmarks`.
