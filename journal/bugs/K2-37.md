# K2-37: secrets in logs were not tested for S3 or bridges

**Found by** reading the manual.

- **Test.** `S3SecretTest` makes each of the store's calls to a server that answers, refuses or hangs up, in a process with every logger at its finest level. The secret is in no log, error or request.
- **On a cluster.** `NodeSecretsTest` does the same with whole nodes that bridge a topic of a secured Kafka, also while the store refuses and after the topic is deleted.
  It searches their command lines and logs, commands' output and the store's requests for S3's secret, Kafka's passwords, the token and the job's secret. It found none.
