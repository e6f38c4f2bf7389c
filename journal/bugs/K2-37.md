# K2-37: secrets in logs were not tested for S3 or bridges

**Found by** reading the manual.

- **Test.** `S3SecretTest` makes each of the store's calls to a server that answers, refuses or hangs up, in a process with every logger at its finest level. The secret is in no log, error or request.
- **Left.** It runs the store's client alone, and no whole node. Nothing covers a bridged topic.
