# codecs-5: an Avro job's output of 0.3.0 replayed differently

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** The job sent the message of a failed cast of `Utf8`, which names the class's loader. The replay differed, and its bin stopped.
- **Cause.** The fix of [clients-1](clients-1.md) moved Avro into the job's loader under all rules.
- **Fix.** It does so only from rules 4. Earlier versions share the engine's Avro, so those with no jar of their own also share the first one's classes again.
- **Second fix.** From rules 4 that message still differed between processes, as one about the jar's own classes always did, since the JVM puts an identity hash in a loader's name. `LoaderName` now sets that name to `'job'`.
- **Cost.** That sets a private field of the JDK, as the fixed hashes of enums do.
- **Test.** `HostingTest.earlierRulesHaveTheEnginesAvro`, `JobJarTest.versionsOfEarlierRulesShareTheirClassesButNotTheirInstance` and `HostingTest.aFailedCastHasOneMessageInEveryLoad`
