# jobs-4: an upgrade changed a JSON key's bytes

- **Found by** the outside test of users' jobs.
- **How it showed.** After `@JsonInclude` or `@JsonPropertyOrder` was put on a key's class, its counts began again.
- **Cause.** A form held only six of Jackson's annotations.
- **Fix.** A key's form holds all of them, also inherited and bundled ones, but for a few that are known to leave the bytes alone (`json.Spelling`).
- **Cost.** Some harmless changes of a key's annotations are refused too.
- **Test.** `UpgradeMeaningTest.aKeysClassMayChangeExactlyIfItsBytesStay`
