# upkeep-3: one closed connection failed a savepoint or a resize

- **Found by** the outside test of the operator's tools.
- **How it showed.** A proxy closed one connection to S3. A scheduled savepoint failed until its next turn, and a resize had to begin again.
- **Cause.** The S3 store leaves such retries to its callers, and these made none.
- **Fix.** They use a `PatientStore`, as restores, `savepoint write` and `savepoint offline` do. It repeats an unanswered call for a minute.
- **Not chosen.** Retries in the S3 store itself would hide an outage from the workers' queue and from `status`.
- **Cost.** A server that cannot be reached fails these commands only after a minute.
- **It missed ranged reads,** which [came later](../outside-services.md).
- **Tests.** `PatientStoreTest` and `S3ReadTest`.
