# jobs-7: some `@JsonIgnore` fields were dropped from state

- **Found by** the outside test of users' jobs.
- **How it showed.** A `JsonNode` was null at each read, so three equal reports counted as three changes.
- **Cause.** An ignored field of an abstract or JDK class was taken for a logger or a lock.
- **Fix.** Every such field that can be stored is, from rules 4. One that cannot refuses a new job, and an upgrade that brings it.
  In an existing job it rejects the put, unless it is a lock, a logger, or equal to what the constructor gives it (`Losses`).
- **Ways that lost.** Java's serialization: many such classes have none, and some write the time of day. Dropping the field, as the first fix did: it looks the same as lost data.
- **Cost.** A logger in a new job's state must be `transient`. An existing job whose ignored field is a cache, or a helper with no `equals`, was right, and now rejects those puts until an upgrade makes the field `transient`.
- **Test.** `StoredExactlyTest.ignoredFieldsAreKept` and `aNewFlawRefusesOnlyNewJobs`, and `ToleratedFlawsTest.aPutThatWouldLoseAnIgnoredFieldIsRejected`
