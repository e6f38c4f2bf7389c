# jobs-7: some `@JsonIgnore` fields were dropped from state

- **Found by** the outside test of users' jobs.
- **How it showed.** A `JsonNode` was null at each read, so three equal reports counted as three changes.
- **Cause.** An ignored field of an abstract or JDK class was taken for a logger or a lock.
- **Fix.** Every such field that can be stored is, from rules 4. One that cannot refuses a new job, and an upgrade that brings it.
- **Cost.** A logger in a new job's state must be `transient`. An existing job goes on without such a field, since rejecting its every put would gain nothing.
- **Test.** `StoredExactlyTest.ignoredFieldsAreKept` and `aNewFlawRefusesOnlyNewJobs`

## Still open

An existing job still drops an ignored field that cannot be stored, with no error. Three ways were thought through, and none was built:

| Way | Fails because |
|---|---|
| Reject a put whose field would come back different | A logger, a lock or a cache that is filled on demand looks the same as lost data. Such a job is right today, and would reject all its input. |
| Store it with Java's serialization | Many such classes have none, and some write the time of day. The field would also join the stored form, and the upgrade that makes it `transient` would be refused. |
| Keep the job on its old rules | It would drop the field all the same, and miss the other fixes. |

`ToleratedFlawsTest.anIgnoredFieldComesBackFromState` is expected to fail.
