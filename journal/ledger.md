# The ledger, and how a bin changes hands

**Problem.** Output goes out with no commit, so exactly-once rests on one thing: at most one writer sends a bin's
output, and the next one knows exactly where to go on. That must hold when any process dies or sleeps at any point.

## Who decides

| Option | Verdict (reasoning, unless a figure is given) |
|---|---|
| Kafka transactions | A pass-through relay with a commit after every batch had a p99 of 175 to 226 ms, against 37 to 45 ms without. One relay paused for 5 s gave the *others* a p99 of 4,756 ms. |
| Leases from a coordinator | A timeout proves nothing about a paused process. |
| ZooKeeper, etcd or our own Raft | One more service to run, and its decisions would still have to be ordered against the log. |
| **A partition per lane, folded by the same rules everywhere** | Chosen. Anyone may append; a record counts only if the fold says so. Two coordinators that both think they lead are harmless, and an outside checker can read the whole history. |

## What a position is

The first design named a place in a bin's output by its cause: time, then offset or timer key, then an index. That
needs a header as long as a key, and a comparison with several cases. But a bin's output for one sink is a
deterministic sequence, so **its ordinal is enough**. A cut is one number per sink, a gap or repeat is visible to any
consumer by subtraction, and the header is about 15 bytes. The price is that a job which is not deterministic would
go on from the wrong place unnoticed, so each cut also carries a digest, and a successor that disagrees stops.

## Who writes the handoff record

The first design had the coordinator append `Handoff` once both workers had read the `Assign`, so that the owner
could not run past the time unaware. That needs acknowledgements, a bound, and a case for a lost record. Now **the old
owner appends it, when it reads the `Assign`**. It is aware by construction, and the coordinator is out of the handoff
altogether. An owner too stuck to append one record is a case for takeover anyway.

The owner does not stop computing at the agreed time. It only stops *sending*: output from that time on is held, as a
follower's is. So a bin that goes from A to B and straight back needs no special case.

## Threads are writers

A worker with several threads could share one producer id, but then every exchange partition would need a lock around
its sequence numbers. Instead each thread is a writer of its own, with its own id, connections and bins. The protocol
has no notion of a process, the state machine has no lock, and one lane can be spread over a worker's cores. The price
is that each thread reads its lanes separately.

## A wrong guess

With ordinals, we thought that a scan of the sinks up to the fence made the rule "a scanned cut is never below a
released one" unnecessary. It does not. A owns a bin, B is assigned, B is evicted and its fence is written; A, still
the owner, sends more and releases; only then does `Fenced(B)` reach the ledger. C scans up to B's fence, which lies
*before* A's last output, and would send that output again. The ledger therefore keeps the last cut as a floor.

## Trimming

Ledgers grew for ever: 2 MB in five minutes with 50 workers. Summaries were there already, so the questions were where
to cut, and what a reader does when the cut has passed it.

| Where to cut | Verdict (reasoning) |
|---|---|
| Kafka's retention | It would remove the only summary of a job that is stopped or idle. |
| At a summary that the leader has seen grow old | Leaders that restart more often than `input-retention` would never trim. |
| At a summary found by reading the old end of each ledger | Our first plan. It is one more reader for every lane, only to hit an exact offset. |
| **Two intervals before the retention's edge, and never past the newest summary** | Chosen. It needs no state and no reading. The price is that a ledger starts at any offset, but a reader has to cope with that anyway, since a trim can come between its question and its fetch. |

The two spare intervals put a summary before the edge, so the history of the retained time is whole. They also keep a
retention of seconds from overtaking readers that are only a few records behind.

| A reader behind the cut | Verdict |
|---|---|
| Always jumps to a summary | A writer waits for single records: its own `Published`, and the `Released` that ends a tenure before the next begins. |
| Always retires | A writer keeps its place in a lane that it has left. Returning a day later is routine, and would cost a takeover of all its bins. |
| **Jumps only while it is catching up** | Chosen. A lane that a writer has left is caught up with anew. Otherwise the writer retires, and a coordinator starts afresh. |

That also spares a writer that returns to a lane within the day the replay of every record since it left, which its
takeover used to wait for. It costs one question about the ledger's end.

The log's error carries the new start (`TrimmedException`), so readers need not ask for it first. Loading a summary used
to add to the reader's state, which was right only from the initial one: a jump would have kept fenced writers as
unfenced, and undrained workers as drained.

Only two things lived in old records alone. Ended tenures go, and `verify` and `owners --history` say so. The times of
fences, which the leader repeats for a week, were already unknown to a coordinator that started from a summary; a
writer's [lease](forgotten-fences.md) is what safety rests on there. A summary still grows by a number for each writer that the lane
has had, because an evicted writer must find its own eviction however late it wakes.

**On real brokers.** A cluster of the first release ran for 90 s under load, and was then upgraded one node at a time,
workers first, with 45 s of retention and ten checkpoints a second. A worker and the standby coordinator were paused for
200 s. Trims overtook both, and they retired and started afresh as planned. A drained worker came back, and then the
leader and a worker were killed. All 1,440,694 scores and all other output equalled the reference. In a first run the
job did the same, but `verify --follow` could not finish: it read the exchanges only after they had been trimmed.
