# Mismatches with Kafka and S3

A reading of Kafka's source and of S3's documents listed places where Tidewater expects something else. Each one that was changed was first shown by a test.
[A start on a full disk](bugs/full-start.md) and [Kafka 4.5's permissions](consumers-requests.md) have entries of their own.

## Changed

| How it showed | Change | Test |
|---|---|---|
| An uncompressed batch with a faulty offset delta, which Kafka logs unchecked before 4.4.1, had later records skipped in silence. | A record's offset must leave room for the batch's records before and behind it. So a whole batch counts by position, and a compacted one keeps its gaps. Stopping the lane instead would let one producer halt the job. | `FetchedRecordsTest` |
| A broker that returned held up all transactional input until the next round of questions, up to 5 s later. | It is asked for its version as soon as it is listed. | `OtherKafkasTest` |
| Every Kafka from 4.3 on counted as one that drops markers. | A broker that supports level 35 of `metadata.version` is sound. Level 34 will not do, since 4.4.0 has it as an unstable one. 4.4.1 still needs the setting. | `MarkerDefectTest` |
| Among 30 brokers, calm requests for metadata went to all in turn, so each found its connection closed and logged in again. | Eight take turns, and each process has its own eight. The others join in after eight requests about one trouble, or when a loss needs every broker's word. One broker alone could be cut off and stale. | `ManyBrokersTest` |
| Kafka's search by time gave up in a partly trimmed segment. The trimmer took that for "all records are older", and could trim fresh ones. | If the search finds nothing although the log's latest time is late enough, the log is read. | `StartSearchTest` |
| One closed or broken ranged read failed `savepoint offline`, and so did S3's 400 `RequestTimeout`. | They count as passing, like the SDK's own failures. | `S3ReadTest` |
| One ranged read that hung held its bin for 15 s. | It is made again after 2 s, on another connection. If that is slow too, no read is doubled for ten minutes, so an overloaded store gets little more load. | `S3ReadTest` |
| One key's `SlowDown` failed the deletion of a thousand. | Those keys alone are sent again, after the usual waits. | `S3ReadTest` |

The offsets' bounds are on each event's path. They add two comparisons and a counter to the parsing of a record.
In a loop over batches of 100 records on a busy machine, a record took 15.2 to 21.9 ns of thread CPU time before, and 17.7 to 25.6 ns after. In six pairs the median rise was 2.3 ns, and the worst 10.3 ns. A branch in place of one comparison gained nothing.

## Left as they are

None of these was reproduced.

| Matter | Why |
|---|---|
| Workers fetch from leaders, whatever their zone. At full size over three zones, that is an estimated 380 MB/s between zones, or $20,000 a month at $0.02 a GB. | A follower's end lags, and readers take an answer's end as evidence of having caught up and of losses. `StandIn` shows how to count only a follower's records. It would add about one replica fetch to each event. |
| A writer that reads transactions asks every broker for its version every 5 s. | A broker that is upgraded within that time must not go unnoticed. Asking only when its connection has changed would do. |
| A bridge asks every broker for its topic's partitions, so any frozen broker holds its time. | Any broker may lead a new partition. |
| A broker that is no controller spins while no controller answers (KAFKA-21657). | It costs only processor time, during an outage, and Kafka 4.4.1 ends it. |
| Tidewater's own brokers read all their logs twice at each start. | That is what lets a disk vouch for itself. The manual gives the size. |
| Refusals name the new leader (KIP-951), and the client asks for metadata instead. | Its authors report 2% to 5% of p99 in a rolling restart. |
| Five workers without standbys can reach S3's limit on reads for one prefix. | A refused read keeps its place in the queue while it waits, which already lowers the load. More prefixes would change the store's format. |
