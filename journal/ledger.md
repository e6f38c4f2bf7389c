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
