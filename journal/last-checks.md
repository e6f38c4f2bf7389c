# The last checks of 0.4.0

The release has the production code of 8fb0a0f0. f3b75a5a differs from that only by [a change to JSON that was undone](bugs/bow-1.md). The machine was loaded throughout.

| Check | Commit | Result |
|---|---|---|
| The clients' record under faults, against an outside model | 8fb0a0f0 | Five runs of five were right. |
| 82 scripts of the bugs found in 0.3.0 | About half at 8fb0a0f0, the rest at f3b75a5a | 79 found their bug gone. [K2-9](bugs/K2-9.md) and [connectors-4](bugs/connectors-4.md) show. That of jobs-18 gave no verdict: see below. |
| Those that depend on chance: brokers-1, 5, 6 and 8, history-1, guards-2 | 8fb0a0f0 | Three runs each, and none showed. |
| 21 scripts of the faults found in 0.1.0 | ec982e6d | 17 passed. Two ask for features. Two cannot set up their fault, since a short producer expiry is refused and brokers wait for an absent one. |
| 100,000 simulator seeds | 8fb0a0f0 | Eight [stalled](bugs/seeds-7.md), and the rest passed. |
| Jobs of 0.1.0, 0.2.0 and 0.3.0, upgraded stopped and rolling under faults, with windows open, a bridge and misplaced records | f3b75a5a | Six runs of six passed an outside checker of counts, order, windows and joins. It takes events' times from the outputs. `verify` failed all six, with six findings each. Those that were read are misplaced records from before the upgrade, as the changelog foretells, and they may hide later ones. Without misplaced records it passed for 0.1.0, the only release so run. |
| The demo, from a fresh clone and from the release archive | 22ac04fb | Both passed. |

**jobs-18's script** lost its broker halfway: the reader's requests timed out for six minutes. Its logs were not kept, so the cause is unknown. A second run, made to keep them, passed.

**Seven scripts are replacements,** since 0.4.0 refuses their settings or waits where they expect a start. A review found five as strict as the originals.
Those for history-4 and K2-10 now outlast the producers' expiry, but are still weaker: a connection that the broker has closed counts as a request that reached it.

## Not run

- Five runs of P1. It has [three](bugs/K2-38.md), at 9717436.
- A control for P2, with the same load on three workers and no move.
- M3 to its end at full size: see [K2-24](bugs/K2-24.md) and [K2-41](bugs/K2-41.md).
