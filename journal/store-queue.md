# One queue to the store

**Problem.** [An overloaded store](slow-store.md) had been answered with several mechanisms, each for one pair of competitors. `RightOfWay` stopped uploads and paced copies for up
to 30 s while a takeover read, `Congestion` stretched checkpoints, and each kind of work had a pool of threads. None limited bytes in flight, a large takeover's single reads had no
priority, and no metric said who had waited.

This entry was written after the change (865ec27), from its code and tests. **No run compares it with what it replaced,** and its constants were not tuned.

| Option | Verdict (reasoning) |
|---|---|
| Keep the separate mechanisms | Each new use needs a rule against every other, and a time-out against starving them |
| Strict priority | One unreadable file would stop all checkpoints, and with them trimming |
| A rate for each use | Nobody knows a store's rate, and other workers change it |
| **Shares of what is in flight** | Chosen. A store serves what it has been sent in turn, so shares of that are shares of its time, whatever its speed. |

A request is charged for itself and for its bytes, since the slow store had run out of requests and not of bytes. Each use may always have one in flight, so nothing starves and
no time-out is needed. What has been sent cannot be called back, so background uses take only half of their shares. Other workers' load shows only as slow answers, on which background
uses send less. `StoreQueueTest` checks the shares on a model store, and `SlowStoreTest` that a stuck takeover stops neither checkpoints nor copies.

## What has been seen since

In [the attempt at full density](full-density.md#on-separate-machines-the-attempt-at-s3-failed), eight workers started cold under load. Each made about 5,500 awaited requests and 1,700 for recovery in two minutes, so neither starved. But the awaited ones had
queued for 13 s on average. The queue divides a store; it cannot make one faster. Whether more of that store for the copy would have ended the wait sooner was not tried.

## The shares in 0.5.0

A worker's requests to the store take turns in one `state.io.StoreQueue`. It allows 16 requests in flight for each core, up to 64, or
an eighth of the heap in bytes, up to 256 MiB. The uses that have work divide that by their shares, and each may always have one request in flight.

| Use | Share | Is for |
|---|--:|---|
| `AWAITED` | 16 | Cold cells, manifests, and a takeover's indexes and newest runs |
| `RECOVERY` | 8 | The rest of a takeover's files |
| `CHECKPOINT` | 2 | Uploads |
| `COPY` | 2 | Followers' files, within each writer's rate |
| `REPAIR` | 1 | Rewriting damaged files |

The last three use at most half of their shares. When their answers take over 200 ms, and as long again for each 4 MiB, they send less by the
square of that excess, and checkpoints become rarer. That is how a worker gives way to another's takeover.
