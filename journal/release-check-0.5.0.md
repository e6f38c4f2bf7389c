# The outside check of 0.5.0

**The check was not repeated on the release's last commit.** A model that wrote none of the product's code made five runs of [all-faults.py](../experiments/outside-check/README.md) on earlier commits.
Only two left a verdict on their output, both with `any`. Neither had an unexplained loss or a wrong answer. Each run had four cores of a busy machine, and none was repeated. Their records are gone.

| Seed | Commit | Partitioning | Beside crashes, wrong clocks and moves | Inputs | Outputs | Result |
|---|---|---|---|--:|--:|---|
| 96001 | 369a91ea | any | All brokers' disks and two ledgers put back | 552,720 | 858,081 | Kept. This was the script before its additions. |
| 96002 | 369a91ea | java | A savepoint, a restore and a resize | | | Unjudged. All three ended, but the script then misread the job's record. |
| 96003 | 369a91ea | any | A restore, a resize to 224 bins, slow nodes, old disks and librdkafka | 728,769 | 1,138,898 | It failed `ONE_OWNER` eight times. The same record passed once the checker was changed. |
| 96004 | ff291b0d | java | A savepoint and a restore | | | Unjudged. The restore was refused, because only two of three brokers were up. |
| 97001 | Not noted | java | A final savepoint, among other steps | | | **Failed.** The final savepoint did not end in time on saturated cores. |

| Promise | What was seen |
|---|---|
| Acknowledged input is saved, and counts once | It held in both judged runs, apart from 19,778 inputs that the script took from all replicas. |
| Output is in order and equals the reference, also under failures | It held in both. A score waited for up to 86 s. |
| A bin has one owner | It held in 96001, and in 96003 after the change below. |
| A move completes or rolls back | It held for 136 and 142 steps. In 96003 those are only the last layout's. |
| A wrong clock deletes nothing and takes no time ahead | It held in both. |
| A loss is reported, and going back is exact | It held in 96001. |
| A savepoint is exact, and a restore or resize keeps all state | It held in 96003, whose final savepoint had 26,172 counters and windows. |
| The job recovers by itself | It held in both judged runs. Run 96004 leaves a doubt. |
| A move at most doubles p99 | Latency could not be judged on this machine. |

**The eight faults of 96003.** A restored job's first rejects had the savepoint's time less one millisecond, in the first bin of each lane, where records with no key go.
The checker went by time, took them for the former job's, and saw ordinals start again. Their contents were right. It now gives such a reject to the new layout from ordinal 0 on.
Nobody else has read that change. A consumer that tells the two jobs apart by the savepoint's time would make the same mistake.

**The missing broker of 96004 was not traced.** Broker 2 had been slow and eight days behind, and broker 0 seven seconds behind. The restore gave up over a minute after those faults had ended, and no broker was killed meanwhile.
That may be [clocks-2](bugs/clocks-2.md). The script wrongly went on to start nodes, and now stops there.

**Not checked.** `DoctorVerdict` was not run, so its eight new corruptions are untried, and nothing yet shows that the new checks catch planted faults.
No judged run added lanes, lost a log after a resize, or had a savepoint that is not final. `resize-promises` was not run. The script's README lists what it never reaches.
