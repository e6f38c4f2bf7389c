# Which output stands after a loss

## The problem

A bin whose replay differed from its sink used to abandon everything from that ordinal on, and a consumer saw that when the ordinal came again. The rule assumed that a sink
holds one history after another. But a sink that loses records itself can hold pieces of several, in any order.

- The rule had grown exceptions for equal digests, for records behind a gap, and for gaps that abandoned records hide ([doubt-1](bugs/doubt-1.md)).
- Only the owner's memory knew that a bin had differed, so a successor could decide otherwise.
- A right record was sent again if any earlier one had changed, because digests were compared ([doubt-2](bugs/doubt-2.md)).
- If the bin never used the ordinal again, nothing marked an abandoned record at all.

## Options

| Option | Outcome |
|---|---|
| Put the acceptance's number and the predecessor's digest in the header | Not built. It adds about five bytes to every record, and cannot mark a record that nothing follows. |
| Append a record that revokes others | Not built. Users' codecs could not read it. |
| Record in the ledger where each bin first differed | Not built. That has to be durable before the bin sends, so output would wait for the ledger. A bin that merely gives less output never differs, and a right record behind a wrong one is still repeated. |
| Let only a chain of digests stand | Not built. Consumers would need the engine's hash, and the chain breaks where output has expired. |
| Each ordinal is a slot, its last record fills it, and a count says how many slots there are | Chosen. |

With slots, the decision about one output depends only on that output and on offsets that the ledger names. So there is nothing to hand over. Marks already record the counts, and needed one
more field, `reachedMs`, without which a count from the middle of a replay would look final. They have it only after a rollback. An idle lane then moves its time on every five marks' intervals
until it has passed the doubted output, which also ended [trimming-1](bugs/trimming-1.md).

Records are now compared by 64 bits of hash over key, value and time. `SinkPrints` keeps 20 bytes for each record instead of eight, because replacements need not be consecutive.
The header and an event's path are unchanged, so nothing was timed.

## What it costs

- The header alone no longer shows that a bin's highest ordinals are abandoned. Until new output replaces them, a consumer needs the counts. It needed outside knowledge for the last record before, too.
- If a sink loses a replacement that is too old to be made again, the record that it replaced is the last one again. Preventing that takes a durable list of all replaced ordinals, which has no bound.
  The command names such a sink, and the earlier acceptance has listed the offsets.

## A replacement that is lost for good

When the job goes back, this is the [assumption](../docs/guarantees.md#assumptions) about output from before the oldest point, and nothing more. A checkpoint covers only acknowledged output, and a point's seal is later
than its checkpoints. So a point whose checkpoints cover a lost replacement has lost its landmark in that sink, and is not whole. Either an older point is taken, whose replay finds the abandoned record in the slot
and replaces it again, or none is left and the sink is a gap. With `--keep-state`, a kept checkpoint can also cover a recent replacement, and every damaged sink of its lane is a gap.

The leader now [stores which records were replaced](order-of-repeats.md#replacements-that-are-lost). Without that, it cannot be known then. The ledgers hold only each bin's latest count and digest, and the state that could give the old answers again is gone. But a bound is known:
a record is replaced only after an acceptance has listed it. `Outcome.unvouched` gives those ranges for the sinks of later gaps, and the command prints them for good. Before, it printed only the latest acceptance,
so the next one hid the warning. The ranges also cover records that are right.

`LostReplacementTest` loses a replacement at six ages and in three ways, with the nodes running or down, and twice with kept state. In all 24 cases the loss is reported, and the answer is made again or the abandoned one is named.
Its first version found the answer made again even after 200 s, because points do not expire in a scene that sweeps no files.

It is not always detected, though. By the code, a hole in the middle of a sink that holds no landmark and that no worker reads across is not reported, whatever was in it. Noticing that would take reading
every sink over and over. The page on lost records said so, and the guarantees now do too.

## Lanes that are too large for marks

At first they had no counts, because a summary of their marks could outgrow a record.

| Option | Outcome |
|---|---|
| Read the counts from the checkpoints | Not built. They are in each bin's stored state, so the leader would open the files of up to 131,072 bins for each request. A checkpoint's record also lacks `reachedMs`. |
| Split a summary over several records | Not built. Every reader of a ledger and its trimming would change, for a rare layout. |
| Record marks after a rollback, but keep them out of summaries | Chosen (`LaneLedger.counts`). |

Readers that began at different summaries then know different counts. So takeovers and trimming never see them, and each record gives all counts of its bins, which makes any subset true.
A new term ends them, and the owners tell them again at 1,024 bins a second. Each reader of such a lane keeps 12 more bytes for each bin and channel. No event's path has changed.

`LargeLaneCountsTest` has 2,048 bins and 129 channels, two losses, and leaders that begin at a summary. It was refused its counts before.

## What was run

`SmallHistoriesTest` takes the real comparison through every history of three inputs and three accidents, with a takeover at every place. That gives about 80,000 final histories for each of three jobs.
Its model is a map from ordinals to values.

`OneAnswerStands` applies the rule at the end of every loss seed. At first 20 of 400 failed it. In most, a sink lacked records although `accept-loss` had not named it. That warning went by
the lowest of the checkpoints' sink offsets, but other checkpoints are later, and each also covers output that was on its way. It now goes by the point's seal and by whether any bin is kept.
The others had unlisted or second answers in the later stage. With that change and the new way of [keeping state](keeping-state.md), 300 of those seeds passed, and 120 that always keep state.

`experiments/going-back/run.py` lost a source's partition, an exchange and a sink on a real broker, with a drain and a kill in the replay. By the rule, each of 122,880 surviving inputs had one right answer
in each stage, and 30,038 records were abandoned.

Reading the code showed one more fault. An acceptance took over only the last rollback's doubts, though it can go back further than that one did. It now takes those of all. No run has shown that case.
