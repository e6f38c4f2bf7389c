# One log of arrivals

With arrival time, each ferry dated a record when it read it. Two ferries, or a ferry and its successor, could thus give a partition's records times that went back ([wire-1](bugs/wire-1.md)).
For the same reason, no offset divided what a savepoint had from what it lacked ([backup-7](bugs/backup-7.md)).

| Option | Verdict |
|---|---|
| One ferry for each bridge | It limits a bridge to one thread, and does nothing for takeovers. Not built. |
| Move time on only once all copies are acknowledged | A successor would still have to learn the last round's time from all lanes, and a woken ferry could spoil it. Not built. |
| Record the times in the ledger first | The leader and every follower would read up to a thousand records a second. Not built. |
| Let one ferry decide, and the others follow | It needs a fence for that ferry, and its takeover stops the others. Not built. |
| Let any ferry append an entry to the first home lane, and all follow the lane's order | Chosen. Kafka's order decides, so nobody leads and nothing is fenced. |

An entry is a header on a frontier of time 0, so no other reader of the lane had to change. Exactly-once does not rest on it: a ferry that cannot find its place, as after a loss in that lane, goes on from the lane's end.

## Cost

Each record waits for one more append and fetch. Each ferry also fetches the first home lane, and looks at each record twice. An idle bridge appends 40 entries a second for each ferry at most.
While the first home lane has no leader, no ferry copies. None of this has been timed.
