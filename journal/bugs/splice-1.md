# splice-1: a misplaced record at a resize's takeover

A source that declares Java's partitioner takes any partitioner once a resize has given it more lanes. Each lane changes at its splice, and the leader finds those by asking
each partition for its end, so they lie at different moments. A misplaced record just after an early splice was copied to a lane whose splice was later. That lane had not
waited, and counted the copy on arrival.

This was found by reading. `MisplacedAtTakeoverTest` puts one partition 20 ms further away, and compares each output's time with its input's timestamp. In all four runs with
more lanes some records were late, by 17 to 19 ms among others. The run with only more bins was right. The seeds had missed it because their producers never misplace a record in a declared source that is resized.

| Option | Verdict |
|---|---|
| Have all lanes change at the takeover's time, not at an offset | Not built. Records before the splice would have to be forwarded, by one of the several lanes that read them. |
| Reject every copy that is not ahead of its lane | Not built. A well-placed record can share the millisecond of its partition's splice. |
| Reject such a copy only if it comes from another partition than the lane's former one | Chosen. The former layout would have rejected that record too, and an upgrade that lanes hear of at different times has the same rule. |

Ended by `Strays.isUnawaited`: a misplaced record counts at its own time or is rejected.
