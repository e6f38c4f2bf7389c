# Services that are not quite Apache Kafka

## The problem

A request that a broker does not offer was treated as a lost connection. Without WriteTxnMarkers, `create` failed after 72 s and 1,031 connections, although fencing by transaction would have worked.
Kafka's own OAuth login lacked a jar, commands ignored the system property that it needs, and the error hid both causes. S3 could not be reached through a role.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| A request that is not offered | Kafka's library makes the answer "unsupported version", and each caller treats that as any other refusal. `create` then took 4 s and 33 connections. | A third callback for every call. |
| Older versions | Those from which the fields in use mean the same: Produce 7, ListOffsets 4, and the first of each request about transactions that leaves throttling to the client. | Fetch before 13 and Metadata before 10. They have no topic ids, so a topic that was made again would be read on. |
| Redpanda | It is refused by the prefix of its cluster id. | Trying it. The older versions would let it in, but by its source only leaders answer for offsets, so proofs would wait for ever. A probe cannot tell that from a slow follower. |
| Login plug-ins | A folder that `$TIDEWATER_PLUGINS` names. | A setting, since the class path is fixed before the file is read. A folder in the release, since an upgrade would lose it. |
| OAuth's list of allowed addresses | Commands take the properties for connections from `java-options`. | Allowing the configured address unasked, which would undo a guard of Kafka's. Taking every flag, which would give a command a worker's heap and log file. |
| S3's region | The URL's, then the SDK's chain, then `us-east-1`. With an endpoint, the machine's own region is left out. | The whole chain always. A self-hosted store on EC2 would have been addressed with another region after the upgrade. |

No vendor's service was used. S3's chain ran against one mock on loopback, with instance metadata turned off, so an instance's role was not tried at all.

## How the deployment files were checked

The unit has been checked by `systemd-analyze`, but not run. The image has been built and started by Buildah, on Debian with Temurin in place of its default base.
A Kubernetes API server has accepted the chart and made its pods, and their commands have run as plain processes, but not under a kubelet.
Prometheus has run the alert rules and the board's queries against a live job. The board has not been opened in Grafana.
