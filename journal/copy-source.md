# Copying from the store or from the old owner

**Problem.** A follower needs the bins' files. The checkpoint store has them, and so does the old owner's disk. The
owner may be nearer, but a worker is often drained because it is overloaded.

## The rival

`experiments/move-styles/3-copy-from-owner.patch` has each worker serve its local files over
TCP with `sendfile`. Pacing, checksums and the handoff are the product's, and manifests and timers still come from the
store. The owner keeps files that it has merged away, since the follower's checkpoint may name them.

## Measurements

The runs are `follow+loaded` and `from-owner+loaded`, with the machines, commit and options of
[the comparison of move styles](move-styles.md). The store is a directory. The source is confined to one processor, so that
serving takes time from its events.

| | Runs, verified | Steady p99 | p99 in the move | Moved keys | The source's keys | Other keys | Max | Duration, s |
|---|---|---|---|---|---|---|---|---|
| Follow first (Tidewater) | 3, 3 | 47.9 (38.7 to 59.4) | 58.4 (53.2 to 75.8) | 52.2 (37.9 to 102) | 58.6 (45.3 to 82.4) | 58.4 (55.3 to 72.7) | 110 (79.9 to 135) | 6.6 (6.5 to 14.3) |
| Follow first, copying from the owner | 3, 3 | 43.8 (36.6 to 48.6) | 75.3 (59.6 to 76.8) | 56.8 (46.1 to 68.1) | 62.5 (62.0 to 63.0) | 78.3 (59.4 to 82.4) | 140 (117 to 217) | 8.8 (5.7 to 9.6) |

The ranges overlap in every column. We had expected the source's keys to suffer from serving, and they did not: the move is
short, and the source sheds load as it goes. A source that is saturated, in processor, disk or network, was not measured.

## Choice (reasoning; the measurements show no winner)

The store stays the only source.

- A takeover has no owner to ask, so the store's path must exist anyway. Moves keep it exercised.
- The store's path asks nothing of the source, however overloaded. A drain from the owner shares its one link between
  all destinations and its own output.
- Workers listen on no port. Serving files would need addresses, the token and TLS between every pair.

It is worth another look where the store is much slower than the network between workers, as it was
[on many machines](scaling.md#takeovers-from-a-slow-store).
