# leads-1: going back discarded a bridge's surviving copies

- **Found by** reading the code, and then shown from outside.
- **How it showed.** One lane lost copies after the topic had been compacted. The keys of the other lane then counted three of their five inputs.
- **Cause.** All copies since the seal became stale, and the bridge could make them again only from their originals.
- **Fix.** Stale copies stand in for removed originals. [Copies whose originals are gone](../salvaging-copies.md) has the design, and the case that is still open.
- **Cost.** If originals are missing, each ferry reads the stale copies at least twice while it catches up, and holds some tens of MiB of them.
- **Test.** `SalvageTest`.
