# The outside check of 0.5.0

A model that wrote none of the product's code ran [all-faults.py](../testing/outside-check/README.md). The tables have every run that it made.

**On cc6f4eae, every promise was kept with both partitionings,** under load and moves, through crashes, wrong clocks and two lost logs.
**All four of its runs with a resize failed,** because the resize did not take over in time. No run had an unexplained loss or a wrong answer.

The machine was virtual and shared. *Stolen* is the part of the run's cores that its host took away. Inputs are those that Kafka acknowledged, and outputs those that stand.
"Late" means that a recovery or a step missed the script's two minutes, which fails the run. All other claims held in such a run unless its row says otherwise. No limit was changed.

## Runs of cc6f4eae

| Seed | Partitioning | Steps asked for | Lost | Cores | Stolen | Inputs | Outputs | Result |
|---|---|---|---|--:|--:|--:|--:|---|
| 99001 | any | | A sink, all disks | 6 | 10% | 743,440 | 1,130,542 | Kept, through 42 crashes, 12 wrong clocks and 226 steps of moves. |
| 99002 | java | | The cluster's ledger, a source | 6 | 10% | 662,076 | 1,021,771 | Kept, through 39 crashes, 12 wrong clocks and 252 steps. |
| 99003 | any | `savepoint bins` | | 6 | 22% | 688,023 | 1,079,087 | **Late.** The leader could not divide the state: [clocks-4](bugs/clocks-4.md). |
| 99004 | java | `lanes restore` | | 6 | 17% | 495,611 | 774,012 | **Late.** The new layout had followed for 79 s without taking over. That was not traced. |
| 97001 | java | `savepoint lanes restore` | | 8 | 38% | 650,617 | 1,019,508 | **Late.** The new layout had followed for 103 s. **`MOVES_END` failed 22 times,** through [a fault of the checker](#a-fault-that-the-checker-still-has). |
| 99005 | any | `restore bins` | | 8 | 34% | 1,027,639 | 1,618,841 | **Late.** The final savepoint took 47 s and the restore was exact, but the resize's savepoint took 156 s. |

A late resize is cancelled, and its run makes no further step and loses no log. Lack of processor time was the first guess for the last three. To test that, 99004 was run once more, by one of the authors, on 16 cores. The whole machine lost 29% to its host, and was busy for the first three minutes.
**It was late again,** with all 756,840 outputs right, so this is an open bug, [splice-6](bugs/splice-6.md).
A score waited for up to 101 s in 99001, and 47 s in 99002, which includes the time in which a loss was open.

## Earlier runs

Each had four cores. The records of the first five are gone.

| Seed | Commit | Partitioning | Beside crashes, wrong clocks and moves | Stolen | Inputs | Outputs | Result |
|---|---|---|---|--:|--:|--:|---|
| 96001 | 369a91ea | any | All disks and two ledgers lost | | 552,720 | 858,081 | Kept. This was the script before it had `--life`, slow nodes and librdkafka. |
| 96002 | 369a91ea | java | A savepoint, a restore and a resize | | | | Unjudged. All three ended, but the script then misread the job's record. |
| 96003 | 369a91ea | any | A restore, and a resize to 224 bins | | 728,769 | 1,138,898 | It failed `ONE_OWNER` eight times. The same record passed once the checker was changed. |
| 96004 | ff291b0d | java | A savepoint and a restore | | | | Unjudged. **The restore was refused,** because only two of three brokers were up. |
| 97001 | Not noted | java | A final savepoint, among other steps | | | | **Late.** The final savepoint was too slow on saturated cores. It no longer rests. |
| 98001 | bab0f14c | any | A savepoint, and a resize to 8 lanes | | 764,191 | 1,197,200 | **Late.** The resize took over only after the input had ended. The other claims held once the checker was given that takeover's time. |
| 98002 | bab0f14c | java | A sink lost | 38% | 1,392,751 | 2,209,002 | **Late** three times, and two steps were still pending at the end. The job fell 465 s behind. |
| 98003 | 85386c73 | java | A resize to 8 lanes, lightly | 33% | 116,211 | 214,760 | **Late.** The new layout had followed for 64 s. |
| 98004 | 6ca9c0be | any | A restore, then a source and two ledgers lost, lightly | 17% | 281,503 | 508,621 | Kept. |
| 97001 | 187fa400 | java | A savepoint, and a resize to 8 lanes | 32% | 1,274,861 | 2,004,096 | **Late** in the resize's savepoint and in settling, with workers up to 155 s behind. **One release matched no step.** |

"Lightly" is `--rate 400 --crashes 1`. Commit 85386c73 was bab0f14c with the faster final savepoint. In the last four runs, the cores were idle for only 1 to 6% of the time.
The first steps of 97001 had not been noted, so its repeats asked for `savepoint lanes restore`. Neither repeat reached the final savepoint that it was to try.

## What it found

- **A demotion's log line had the wrong bins.** It numbered them within their lane, so "bins 0" of 97001 was bin 8 of its stage, whose release then matched nothing. That was mended in cc6f4eae.
- **A coordinator whose clock had been ahead could not resize:** [clocks-4](bugs/clocks-4.md).
- **The missing broker of 96004 was not traced.** Broker 2 had been slow and eight days behind, and broker 0 seven seconds behind. The restore gave up over a minute after those faults had ended, and no broker was killed meanwhile.

## Where the check was wrong

| Seed | Fault | Change |
|---|---|---|
| 96003 | A restored job's first rejects of records with no key had the savepoint's time less one millisecond. The checker took them for the former job's, and saw ordinals start again. | Such a reject belongs to the new layout from ordinal 0 on. |
| 96004 | The script went on after the refused restore. | It stops there. |
| 98001 | The resize took over after the script had given up, so the checker knew of no second layout and reported over a million faults. | A late resize is cancelled. The run still fails. |
| By reading | After a restore or a resize, the script would have taken the former layout's ledger. | It takes the present one's. |
| By reading | The excuses for a lost ledger compared generations of different layouts. | Only the last layout's output counts. |

Another model read the changes for 96003, for 98001 and for the former ledger, and found them as strict. The last one has had no second reader. It changes nothing in a run without a restore or a resize.

## Planted faults

`DoctorVerdict` made 45 corruptions of the record of 98004, and **the checker noticed 44.** Those include all eight that concern savepoints and layouts.

It missed a step that was removed 30 s before a planted loss of plans. By the record, the step's release fits a later step to the same worker, which had fallen back and so may have any later cut.
That step's own release then lies where the planted loss excuses it, since the job was far behind. So `MOVES_END` can miss a release without a step shortly before plans are lost.

## A fault that the checker still has

The same loose match gave the 22 faults of 97001 on cc6f4eae. Each of those releases has a completed step with its worker and its very cut.
In the two bins that were traced, a demotion's release had taken a step that fell back 90 s later, and the checker then dropped the steps in between.
Trying an exact cut first, and then a demotion, should mend that. That was not built.

## Not checked

On cc6f4eae, no run reached a resize's takeover. No run at all lost a log after a resize, or judged `java` with added lanes.
Latency could not be judged on this machine, so nothing here says that a move at most doubles p99. `resize-promises` was not run. The script's README lists what it never reaches.
