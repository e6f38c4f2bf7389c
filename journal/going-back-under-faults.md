# Going back, with a second fault

[Going back](going-back.md) was read for holes, and then run on real clusters with further faults. `testing/fault-scripts/going-back` has the scenes.
Its job has misplaced records, timers, a later stage and a bridge, and its model counts the surviving input by itself.

## A point without its files

No lane is swept while a loss halts it, and a damaged point served if there was no other. So after a store had been put back, `accept-loss` gave the lanes checkpoints
that were gone, and dropped the ones that workers had repaired. `DamagedPointTest` shows that.

| Option | Verdict |
|---|---|
| Go by the last sweeps. | They miss damage during the halt, and would not see that an operator has put the files back. |
| List the files, read the manifests, and read as many packs as one sweep may. | Chosen at first. Wrong bytes beyond about 60 MiB went unseen, so good checkpoints were dropped for a bad point (`RestorePointFilesTest`). |
| Keep the newer checkpoints until the workers have loaded the point. | A rollback could not be undone by then, since other lanes would have replaced output. |
| Read the whole point back. | Chosen. The leader reads as much as the job has state, which takes hours for terabytes. That was not measured. The first reading comes before any running bin is stopped. |

The price is a refusal where every point is damaged in some lane, though the lanes might have been mended from different points.
A damaged newest point also used to wait out its five minutes. It is now replaced as soon as the store is whole.

## Rejections that the ledger has forgotten

A ledger keeps 1,024 decisions from before its checkpoints. With more since the point, the replay met the others as new failures. Sent output counted on them, so bins parked, and each input would have needed `skip --force`.
A first test with 1,470 decisions passed, probably because a new worker still read them after the last summary. With 3,570 it failed.

| Option | Verdict |
|---|---|
| Keep all decisions that any point needs. | A point can stay for a day. Summaries would grow, and rejections are slowed down beyond 20,000. |
| Keep them in the store. | They would have to return to the ledger in one record. |
| Decide again. | Chosen. The job takes the point's first seal, and doubts all output since its checkpoints. |

For that, a sender must not count the records that an exchange passes over as sent. A rollback now names those offsets.

A single bin with damaged checkpoints passed over such a point, and fell back on the job's start, which lacks the same decisions. That was thought to be only a stall. Tests showed two faults:

- With the input trimmed, the bin waited for good, and `accept-loss` knew of no loss.
- With all input there, an owner that reloaded its bin gave a wrong answer. A rejected input succeeded this time and was counted. Only a new tenure compares its replay with the output from before the current checkpoint.

Letting the bin use the point would have spread the second fault. Such a replay can never be right: each forgotten input either succeeds, or fails and parks the bin.
So the bin now loads nothing and keeps trying its files. It is reported as a bin whose replay differs is, and `accept-loss` takes the whole job back to decide again.

## A stop during the replay

`down` asked only whether the ledgers had each bin's last cut. A cut does not count the doubted output that the replay has yet to reach, so emptying the sinks after a "clean" stop repeated it (`StopInReplayTest`).
Failing whenever the ledger still has doubts would fail every stop for ten minutes after an acceptance. So `down` reads the doubted records, and fails if one is no older than its bin's last mark and checkpoint.

## `skip --force` before the first checkpoint

For a timer or an exchange's record, only the bin's checkpoint shows which seals came before the input. A bin with a standby has none for five minutes, so the command refused.
It now goes back to the job's start if all input is still there.

## Wrong guesses

The model first reported 94 missing ordinals after all of Kafka had gone back twice. Nothing was missing. A worker had sent three records just after the loss, far ahead of
where its bin then went on, and they were listed as abandoned. The manual's rule for consumers did not cover such records, and now does.

It then reported seven missing answers, though every input in the log had one. The script had taken the log's end after the restart for the place of the loss, when the job
can already have appended records of its own. It now reads what is left.

## Also seen

A segment that was deleted behind all checkpoints was not reported in 90 s, since nothing read it. That is as documented.
