# Passing trouble with Kafka

## The problem

Scripts that imitate reports from managed services showed four faults in 0.4.0. Each had one stock broker and 100 events a second, on a busy machine. Each figure for the new code is from one run.

| Trouble | 0.4.0 | Now |
|---|---|---|
| A restarted broker takes two new connections a second | No output after 181 s | Level after 60 s, which is what its 122 connections need |
| Logins are refused, with `reconnect.backoff.ms = 5000` | 11 to 15 refusals a second, and a worker ended | 8 refusals in 20 s of a similar scene, and no process ended |
| Another cluster takes a bootstrap address for 20 s | 7 to 14 writers given up | None, and no pause |
| A bridge reads tiered history on Kafka 3.7.2 | 0 of 5,000 records, and over 30,000 errors at the broker | All 5,000, and 12 errors |

## New connections

A connection was given up with its call, after 3 s. The broker had yet to take it from its queue, and still counted it against the limit, so abandoned connections used up the whole allowance.

| Option | Verdict |
|---|---|
| Wait 60 s for every call | It recovered in 60 s too, but a frozen broker would hold fences and proofs for as long. |
| Only back off | It was not built. The connections in the queue would still be abandoned. |
| Have calls wait out the back-off | It was not built. A call that fails at once is sent to the partition's next leader at once. |
| One limit for a whole process | It was not built. It needs state that threads share, and still knows nothing of other machines. |
| Give up the call, and keep the connection | Chosen. |

A connection now has Kafka's own time to be set up, 10 to 30 s. One whose TCP handshake is unanswered is in no queue, so it still ends with its call, and a healed network is noticed as soon as before.
After a failure, or a set-up of over a second, a log opens one connection to that broker at a time. The cost is that a broker which comes back can go unnoticed for a second, where it was 50 ms.

A refused login cannot be told from a wrong password. So a node waits and says why, and a command fails if no broker has taken it.

## Writers in the queue

Once some writers had got their connections, the leader evicted the others, since "other workers can" reach the log. Each successor began at the queue's end with no connections, and could be evicted in its turn.

A writer now reports that it advances in a queue, and is not evicted for its stall meanwhile. It says so for one set-up time-out after a connection whose first answer took over a second, and 20 times as long as its second.
A slow link delays both answers, and a cut lets none through, so neither is excused.

`connection-rate.py` allows 125 s. These are all runs of the comparison, on four cores of which the host stole up to half. Those of a pair ran at the same time.

| Run | Before | With the report |
|---|---|---|
| At different times, with evictions not counted | 62 s | 75 s |
| First pair | **180 s**, and 24 evictions for a stall | 99 s, and none |
| Second pair | 78 s, and 5 evictions for a stall | 76 s, and none |

A worker in the queue can still be judged slow. That cost one writer in the run of 99 s.

## Which cluster answers

Comparing the id in answers about topics would have passed the script. But a leader's address can pass to another cluster too, and requests for offsets name their topic, as appends do before Kafka 4.1.
Kafka 4.4 can check the id itself, and older brokers cannot. So each new connection asks for the id first, at the cost of one round trip.

A process keeps to the cluster in which it found the job. Recording the id with the job would add nothing, since that record has to be found first, and it has the topics' ids.
Kafka's admin client makes its own connections. The id is checked there only before a topic is said to be gone or made again.

## Tiered storage

A broker answers a remote read that takes too long with no records and no error. Before 3.8 the limit is the fetch's wait, which was 0 for a reader that is behind.
A first fetch must not wait, since it tells a reader that it is at the end. So the wait starts at 500 ms after an empty answer, and doubles up to 4 s.

The first guess was that this is all. But the same empty answer was taken as proof of a hole, on any version, and so a slow remote tier could have been reported as a loss of records.
It now counts only once the broker has said that the offset is on its own disk. That was found by reading, and is shown against a scripted broker alone.

A broker that cannot answer that question proves no hole in this way ([J-24](bugs/J-24.md)).
