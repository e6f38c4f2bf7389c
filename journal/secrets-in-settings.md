# Secrets and mistakes in the settings

## The problem

A secured cluster with correct settings showed no secret anywhere. Reading the paths that wrong settings take found
places where one would be repeated:

| Mistake | Where the secret went |
|---|---|
| `store = s3://KEY:SECRET@bucket` | The store refused it without quoting it, and its caller then quoted the whole URL. |
| The token given as `--token-file` | "Cannot read the token in …", followed by the token. |
| A password with a space in `sasl.jaas.config` | Kafka's parser quotes the word at which it stops. |
| A password in `--set` or `java-options` | The node's command line, for as long as it ran. `up` had no other way to take one. |

## Options (reasoning)

Filtering the log for known secrets misses these, since a misplaced secret is not known as one. So each is refused where
the setting is read, with a message that does not quote it, and `up` takes `--config FILE`.

## Comments after a value

Of 28 copies of one file, each typed or saved in another way, two were silently misread: `job = fleet  # checked` kept
its comment, and a no-break space became part of a value. For `store`, either would name another directory. Cutting at
`#` would silently shorten a password instead, so a `#` after a space is refused unless the whole value is in quotes.

## The least permissions

We withheld each Kafka permission in turn. Without Create, DescribeConfigs, Read, Write or a way to fence, no job can be
created. Without Delete it runs and moves bins, and only trimming fails. The first four were all reported as "needs Alter
on the cluster", which sent operators to ask for the widest permission of all; the messages now name the topic's.

## How secrets and permissions are tested

`SecuredClusterTest` runs real processes with TLS everywhere, on a broker with SASL and only the permissions above, once
for each way of fencing. It withdraws Create and DescribeConfigs on the topics, drains a worker, kills another and verifies every
output. It also checks the listening sockets, calls each endpoint without the token, and searches logs, command lines and
answers for the token, Kafka's passwords and the job's secret. `S3SecretTest` searches the S3 client's finest logs, errors and
requests for its secret. `NodeSecretsTest` runs a bridge with its state in a mock of S3, and every logger at its finest level. It kills a worker, has the store refuse and
deletes the topic, and searches the nodes' command lines and logs for all of these secrets.
