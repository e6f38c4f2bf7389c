# console-1: a savepoint's URL gave its credentials away

- **Found by** the outside test of the guards and the console.
- **How it showed.** A URL with a login in its endpoint, or with `secretKey`, reached the log and the read-only status.
- **Cause.** Only the settings for the store went through `Secrets.plainStore`.
- **Fix.** The API and every option that takes a savepoint's URL go through it too.
- **Cost.** A new savepoint's prefix cannot contain `@`. A URL that 0.5.0 has recorded stays in its ledger and logs, so change such a key.
- **Test.** `EndpointsTest`, `ArgumentsTest`
