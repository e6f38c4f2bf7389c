# Finding damage while a broker runs

Kafka sends a log's bytes to readers unchecked, and a batch's checksum covers neither its offset nor its epoch ([late-1](bugs/late-1.md)).

| Question | Option | Verdict |
|---|---|---|
| When is a batch checked? | At each fetch | Only this leaves no window. It needs a new patch of Kafka, and a second read of every byte on an event's path. Not built. |
| | By a thread that reads all logs over and over | Chosen (`Patrol`). It reads at most 4 MiB/s, and rests for 30 s between rounds, so a round over 100 GiB takes about seven hours. |
| What then? | Log a warning | The batch would still be served. |
| | Mend the file from a peer | It would be a second way to heal, and would race with Kafka's own writes. Not built. |
| | End the process | Chosen. The others lead at once, and the next start sets the log aside. A lone broker waits for its operator. |
| What does a lane do before that? | Ask the leader until it has stopped | That can take a whole round. |
| | Read the batch from a follower | Chosen (`StandIn`). |
| | Do so at every hole too | Built and undone: it [hid holes in sinks](bugs/late-1.md#still-open). |
| What shows an offset that changes within a gap? | A sum that the cleaner writes | It needs a new patch, and misses what a follower copies. Not built. |
| | The other brokers' copies | Each compacts at its own time, and a lone broker has none. Not built. |
| | A sum that each reading leaves for the next | Chosen (`OffsetSums`). It counts only for the same inode and the same checksums, so nothing has to keep it up to date. |

Kafka appends, cuts and swaps files during a reading. So a flaw counts only if it lies before the noted high watermark, and a second reading finds it in the same place.

The first version missed the bad batch on a real cluster. Its broker became a follower, and Kafka, which meant to cut the log at its end, went by the bad offset and cut all 297 records. It then appended behind the gap, which passed for compaction.
So the patrol also asks the other replicas about the last gap of a log that has never been compacted on its disk (`Gap`). A topic's settings alone would not do, since one that is no longer compacted keeps its gaps.

The cost is the reading itself, which also passes old segments through the page cache. It was not timed. The metadata log is checked only at a start.
