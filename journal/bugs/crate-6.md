# crate-6: a key with a date before 2001 cannot be read from another job's sink

- **Found by** the outside test of formats and clients.
- **How it showed.** The reading job rejected each such record, and the reason named `@JsonFormat(shape = NUMBER)`, which mends it. Release 0.5.0 read them.
- **Cause.** A key keeps its dates as milliseconds, and since [logic-5](logic-5.md) a topic's bare number must have 13 digits.
- **Not chosen.** Reading any number in a key would take the day `20270108` for 1970 again. Writing text would give a key other bytes than the stored keys of older jobs and Jackson's producers have. Refusing each new job whose key has a bare `Date` would refuse all those whose producers write text.
- **Fix.** The reject stays, since nothing tells the number's unit. But `upgrade` refused the annotation that it asks for, as a change of the key's type. That changes no byte, and is now accepted, after which `rejects retry` feeds the records again.
- **Tests.** `JsonValuesTest.aKeyWithAnEarlyDateIsReadFromATopic` is expected to fail. The remedy has `JsonValuesTest.anotherJobsKeyWithAnEarlyDateIsReadOnceItsUnitIsDeclared` and `UpgradeMeaningTest.aKeysDatesMayBeDeclaredAsTheMillisecondsThatTheyAre`
