# E7: A reject after `merge` cannot be sent again

**Open.**

- **Found by** the outside test of operators' views.
- **How it shows.** The reject holds the exchange's own encoding, and no source topic, partition or offset.
- **Cause.** A later stage rejects the record that it read from its exchange.
- **What was tried.** No fix was built. The source's bytes are gone by then: maps may have changed the value, and a `json` value travels field by field. Each exchange record would have to carry its source's place, which is a new stored form.
- **Test.** `OddInputsTest.aRejectAfterAMergeCanBeSentAgain` is expected to fail.
