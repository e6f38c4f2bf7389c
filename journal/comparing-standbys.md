# Comparing standbys with their owners

**The problem.** A job that is not deterministic showed only at a move or a takeover, where it stops its bins at the worst time. And a successor kept its exchange records until the [open senders](open-senders.md) were fenced and their records compared,
only in case the job was such a one. Every later stage waited for that.

## Comparing all the time

An owner's marks already carry each bin's counts and digests, and every follower reads them. So a follower compares its copy with each mark, at no cost in requests or bytes.
One that is ahead looks the digest up in the output that it holds. One that is behind keeps one mark until it gets there. An output costs two more tests for null, which were not timed.

A difference is a problem in `status` for as long as that copy lives, and a `Drifted` record in the ledger for good. We did not let the ledger's record be the problem, since one faulty machine would then mark a job forever.
A copy that has drifted is loaded again before it takes over. It is not loaded again at once, which for a job that always drifts would never end.

## Sending early

After an eviction, a copy that has agreed with the marks sends to the exchanges at once, if the job has standbys and no ledger has a `Drifted`. It keeps those records' digests, and is compared once the fence and the scan are done.
Rejections, marks and checkpoints still wait for that.

In the simulator, with three seeds that agreed to within 40 ms, each request to an exchange took 150 ms longer. These are the times from a kill, in ms.

| | Until scores | Until the successor reports a frontier past the kill |
|---|--:|--:|
| 0.6.0's rules | 1,124 | 1,275 |
| Open senders alone | 371 | 1,276 |
| And sending early | 371 | 525 |

With no delay, all three take about 375 ms.

**The price** is that a first difference since the last mark, which shows only in an exchange, stops its bin after some records of both copies have arrived there. It is still always found:

- A scan keeps each earlier tenure's last record, and not only the furthest, since a tenure that sent early may never have been compared with the one before it.
- If such a tenure ends first, its counts go into its cut as witnesses. As counts, they would hide its predecessor's shorter run from the next owner.

**Not after a release.** The plan was to send early there too. But the old owner's records wait for the same brokers as the new one's would, so little is gained, and the new one would repeat all since the mark.
`Delivered` could also raise the counts past a witness that nobody has compared.

A restore or a resize begins new ledgers, so the job is trusted again until its standbys next differ.
