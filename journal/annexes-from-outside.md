# Annexes and losses, tried from outside

[Annexes](annexes.md) and [the way on after a loss around a resize](bugs/splice-2.md) had been checked mostly by the simulator, which shares the engine's rules.
These scenes use real processes and librdkafka's clients. They work out the right values from what Kafka has acknowledged. Each result is of one run, on four cores of which the host stole up to half, so most runs used only Java's first compiler.
All ran before the counts had `fromOffset`, and the script's use of that field has not been run.

## Losses

`testing/fault-scripts/going-back/resized` runs a job that lists each key's inputs in a source, in timers, in a later stage and behind a bridge. It puts an old copy of the broker's files back, and does what `accept-loss` advises.
It then compares each list, and the output that stands by the manual's rule.

| Kafka went back | The way on | Inputs left, and lost | Verdict |
|---|---|---|---|
| Wholly, after the new layout's first restore point | A restore point | 29,335 and 680 | Right |
| Wholly, before the takeover. A restore with more lanes and a loss in the source followed. | A restore point, twice | 34,148 and 6,147 | Right |
| In the annex alone, past the takeover | The resize's first state | 28,055 and none | Right |
| Wholly, just as the takeover was decided | Kept state | 24,385 and 2,220 | As announced |
| Wholly, to before the resize. All nodes were killed afterwards. | Kept state | 64,160 and 13,410 | As announced |
| Wholly, to before two resizes, while all nodes were down | Kept state | 57,029 and 24,626 | As announced |
| In the source alone, past the takeover. A second loss, added partitions and a restore followed. | Kept state, then a restore point | 43,968 and 2,102 | As announced |

Every run that kept its state needed `--give-up`, after which the script does not judge the later stage's and the bridge's input from before the loss. In the source and its timers, each surviving input was in the state once.
Where the whole disk went back past a takeover, up to 400 surviving inputs stayed without an answer in a sink that the command had named.

The last scene first failed, because 547 answers stood for lost input that the state lacked. That is [splice-4](bugs/splice-4.md). The script now excuses such an answer only in a sink and a span of time that the command has named, and counts them.
In the next run there were 224 and 161 in two sinks, and none lay outside.

## Other findings

- A job with an annex shows more lanes than its source has partitions, which invites an operator to add some. The job then stops, as it should, but `savepoint --final` had neither ended nor failed after 150 s. See [lanes-2](bugs/lanes-2.md).
- While two clusters shared the four cores, the scenes `brokers` and `trimmed` of `experiments/resize-promises` failed, because a resize did not take over in 150 s. Their output was not judged.
  `secured` ran alone, and failed in the same way. Before that, its resize without Alter had failed as it should, and 87,776 records were right. `declared` was not run, so none of these four scenes has passed.
- A scene that was aimed at the failure detector found [stutter-1](bugs/stutter-1.md).
- The first scene for brokers' restarts put all three brokers' clocks an hour ahead together, so the job's time leapt, and no further score came. One broker later shut down with no error in its log, and the cause is not known.
  With the clocks ahead in turn, all three brokers restarted themselves within 100 s. All 7,201 confirmed records were in the log once, and `verify` passed.
