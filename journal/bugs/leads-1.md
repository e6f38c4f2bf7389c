# leads-1: going back discarded a bridge's surviving copies

- **Found by** reading the code, and then shown from outside.
- **How it showed.** One lane lost copies after the topic had been compacted. The keys of the other lane then counted three of their five inputs.
- **Cause.** All copies since the seal became stale, and the bridge could make them again only from their originals.
- **Fix.** Stale copies stand in for removed originals. [Copies whose originals are gone](../salvaging-copies.md) has the design.
  The first fix left out, in silence, the last survivors of a compacted partition that had gone back itself. `accept-loss` now finds out where such a partition was cut, and asks for `--input-from` if the records that are left cannot tell.
- **Cost.** If originals are missing, each ferry reads the stale copies at least twice while it catches up, and holds some tens of MiB of them. After a loss in a bridged topic, or an undone resize, the leader also reads them for each partition before it accepts.
- **Test.** `SalvageTest`. Its `theOperatorIsAskedIfNoSurvivorFollowsThem` has two histories that leave the same records, and whose right counts differ.
