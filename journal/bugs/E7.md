# E7: A reject after `merge` cannot be sent again

**Open** for the reject's value.

- **Found by** the outside test of operators' views.
- **How it showed.** The reject holds the exchange's own encoding, and had no source topic, partition or offset.
- **Cause.** A later stage rejects the record that it read from its exchange.
- **Fix.** That record's cause already names the event that it comes from, so the reason now gives that event's partition and offset. For a bridge that is the copy in `JOB.bridge.TOPIC`.
  No digest covers a reason, so replays and stored forms stay as they are.
- **What is left.** The source's bytes are gone by then: maps may have changed the value, and a `json` value travels field by field. Each exchange record would have to carry them, which was not built.
  What a timer sent has no event to name.
- **Tried.** The reject left out the byte that names the merge's side. Text then came back as it was sent, but a `json` value still came field by field, and no longer showed its side.
  Writing it as JSON takes the job's code, which must not run for an input that has broken it. We took the change out.
- **Tests.** `OddInputsTest.aRejectInALaterStageNamesItsSourcesOffset`. `aRejectAfterAMergeCanBeSentAgain` is expected to fail.
