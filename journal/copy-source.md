# Copying from the store or from the old owner

**Problem.** A follower needs the bins' files. The checkpoint store has them, and so does the old owner's disk. The
owner may be nearer, but a worker is often drained because it is overloaded.

## The rival

`experiments/move-styles/3-copy-from-owner.patch` has each worker serve its local files over
TCP with `sendfile`. Pacing, checksums and the handoff are the product's, and manifests and timers still come from the
store. The owner keeps files that it has merged away, since the follower's checkpoint may name them.

## Measurements

```
experiments/move-styles/run OUT follow+loaded --scale 0.25 --seconds 10
experiments/move-styles/run OUT from-owner+loaded --scale 0.25 --seconds 10
```

At commit `12e9f32`, one of four workers is drained, with 1 GiB in all at 12,500 events/s, on a 32-core AMD EPYC VM with a directory store.
The source is confined to one processor, so that serving takes time from its events. Both runs passed `verify`.

| Copying from | Load average | Duration | p99 of the source's keys: steady | in the move | Other workers' keys: steady | in the move |
|---|---|---|---|---|---|---|
| The owner | 153 to 62, quiet while timed | 2.0 s | 32 ms | 22 ms | 6.2 ms | 7.1 ms |
| The store | 104 to 332 | 20.6 s | 148 ms | 344 ms | 209 ms | 3,375 ms |

**The rows cannot be compared.** Other work swamped the machine during the second, as the other workers' keys show.
The nearest quiet run from the store is in [the comparison of move styles](move-styles.md): twice the state and rate,
through 1 Gbit/s links, from a source that was not confined. It took 4.2 s, and the source's keys went from 6.7 to 8.9 ms.

The first row does show that copying from the owner works, and is cheap. All 285 MiB came from it, and its keys were no
slower meanwhile. We had expected harm on one processor. The move is short, though, and the source sheds load as it
goes. A source that is saturated, in processor, disk or network, was not measured.

## Choice (reasoning; the measurements show no winner)

The store stays the only source.

- A takeover has no owner to ask, so the store's path must exist anyway. Moves keep it exercised.
- The store's path asks nothing of the source, however overloaded. A drain from the owner shares its one link between
  all destinations and its own output.
- Workers listen on no port. Serving files would need addresses, the token and TLS between every pair.

It is worth another look where the store is much slower than the network between workers.
