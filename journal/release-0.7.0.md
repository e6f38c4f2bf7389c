# The runs of release 0.7.0

**Every output was right, with a terabyte and with 1,000 workers. The aim of 50 ms is missed by ten times, and alerts waited for up to 35 s behind a leader whose machine could not keep up.**

## The questions

1. **Where does the time go at full size, with a terabyte?** No run had held over 111 GB. [The last one of 400 workers](four-hundred-workers.md) also led to changes in hedging, in evictions and in brokers' leaderships, which none had timed. Only 400 machines have both the disks for that and enough slow ones among them.
2. **Do 1,000 workers work?** They had not run since the first releases, and the leader hears from each. The same machines can answer that.
3. **What gives when the rate is raised?** Each worker and broker has the same share of the load at a tenth of the size, so 52 machines can answer that, for all but the leader.

## Method

These are one run each of dcd4ca14 with `experiments/many-machines`: 2M events/s, 4M vehicles, 100 lanes and about 131,000 bins, with one standby, `replicated` and `partitioning=java`. The autopilot was off. Latencies are in ms.
The release has two later fixes, for [surge-2](bugs/surge-2.md) and [shrink-77](bugs/shrink-77.md), which have not run at this size.

There were 400 workers' machines of two cores, 60 brokers and 20 machines of the load with four, and two coordinators with eight. The store was a stand-in for S3 on the workers' machines, with one copy and no syncing. Their disks allow about 1.4 TB.
**They were the slowest shared VMs that any run has had,** and none was turned away. In the first run, half of the workers lost over 14% of their time to their hosts, and a tenth over 36%. For brokers that was 20% and 46%, and the coordinators lost 24% and 55%.
Half of the workers woke up to 5.8 ms late at p99, and the worst 35. All traffic goes through tunnels. The floor is a bare relay in place of each worker, and is timed just before the job. The load sent 0.8 ms late, and 7 at p99.

## A terabyte on 400 workers

The workers held 1,158 GB, and as much again as standbys. Seeding, starting and copying took 219 s. All 100 shards of `verify` passed, on 480,048,045 inputs and all of their outputs.
The check took 16 minutes, since all shards wait for the slowest. We lifted the script's limit of nine minutes while it ran, so the verdicts are from the shards' own output, and not from their exit codes.

A score needs four round trips, of which one is slow for the slowest 1%. A trip took 5 ms, and 30 at p99. So the limit is 20 and 45 ms for scores, and 25 and 50 for alerts and windows. Clocks agreed only within 41 ms, give or take 69.

| Typical; slowest 1% | Scores | Alerts | Vehicles' windows | The longest score |
|---|--:|--:|--:|--:|
| The floor | 74; 352 | | | 1,277 |
| Steady | 74; 503 | 6,606; **28,599** | 339; 2,359 | 2,657 |
| A tenth is drained | 75; 1,203 | 1,556; **16,426** | 346; 2,933 | 5,528 |
| A worker is paused for 10 s | 71; 578 | 6,738; **17,432** | 339; 2,657 | **15,789** |
| One is killed | 72; 456 | 11,501; **20,424** | 319; 1,753 | 1,027 |
| One runs for a tenth of the time | 72; 590 | 3,794; **31,575** | 313; 2,054 | **11,966** |
| A broker does | 63; 534 | 421; 1,112 | 326; 2,267 | 1,897 |
| 5% are killed | 71; 3,505 | 8,546; **20,024** | 332; 7,010 | 11,731 |

The killed worker had already been demoted, so that phase says little about a takeover. One living worker was evicted under load, after two seconds without a heartbeat, and one during the start.

| A steady score's wait | Until its input is appended | Until that is read | Until the score is appended | Until that is read |
|---|--:|--:|--:|--:|
| Typical | 19 | 23 | 14 | 23 |
| Slowest 1% | 252 | 356 | 226 | 375 |

| | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|
| Steady p99 of each load machine's scores | 389 | 1,027 | 1,467 | 45 |
| The same in the drain | 987 | 2,179 | 2,267 | 52 |
| A drained worker's last handoff, s | 57 | 80 | Not within 80: 165 steps were left | 1.7, for 19 GB |

Two of the 40 commands to drain failed, as the lead changed. In no phase did all bins have standbys, so the time until a drain is protected was not measured.

| Percent of their processors' time, steady; in the drain | Computing | Sending, and the kernel | Waiting for a disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Workers | 17; 19 | 11; 12 | 0.1; 0.3 | 16; 15 | 56; 54 |
| Brokers | 14; 13 | 24; 24 | 0.6; 0.6 | 23; 22 | 38; 41 |
| Coordinators | 17; 22 | 21; 19 | 0; 0 | 40; 33 | 22; 26 |

By its own account, a writer's steady second had 768 ms of waiting, 87 of upkeep, 58 of standbys, 49 of events, 27 of Kafka's client and 14 of state. Some of its events waited for a cell or a timer for 97 ms of it. Brokers served 124,000 requests a second.

### Why the last ones were last

- **Slower brokers** set the scores' tail. The slowest load machines had a broker that lost over half of its time. The worker's part is a fifth of a score's wait, and the rest is Kafka's trips.
- **The leader's machine could not keep up,** which set the alerts' wait. It took in 19 to 23 MB/s. The one thread of its tunnel ran for 83% to 87% of the time, and the link's thread was running or waiting for a processor for over 90%.
  The frontiers fell behind from the first seconds, and the leader then waited seconds for Kafka. In three minutes the lead changed five times, to a coordinator that was no better off.
  That also delayed the takeovers of the paused and the killed worker by 8 to 9 s, and the drain. It is [leader-1](defaults-on-many-machines.md#a-busy-leader). The leader also named many brokers as slow, which may have been its own delay.
- **We have not separated the hosts' share in that from the code's.** The former run's coordinators lost 8% of their time, and its alerts' p99 was 968. Since then standbys hedge in more cases, and the leader reads each hedge.

## 1,000 workers

The same machines then ran two or three workers each, with 36 GB. The leader's host was quieter by then, and took 7% to 14%. All 140,025,832 scores came, and `verify` passed on all lanes.
The lead never changed, and no worker was evicted under load. Two living ones were during the start. No faults were caused.

| Typical; slowest 1% | Scores | Alerts | Vehicles' windows | The longest score |
|---|--:|--:|--:|--:|
| The floor | 57; 389 | | | 876 |
| Steady, for 20 s | 58; 545 | 1,974; 7,010 | 247; 1,588 | 2,054 |
| A tenth is drained | 60; 733 | 719; 2,137 | 247; 1,860 | 2,933 |

After 30 s, 22 of the drain's steps were left. Workers' machines were idle for 48% of the time and brokers for 37%, with 191,000 requests a second. The leader's tunnel was again 87% busy, and its link's thread and its main one were nearly full.

## A higher rate

One job of b26014b3 ran on 40 workers and six brokers, at three rates in turn, each for 20 s after a warm-up. `verify` then passed on all of it. The fleet's density would be 200,000 events/s.

| Events/s | The floor's p99 | Scores: typical; p99 | A writer was busy | The load sent late, at p99 | A broker sent, MB/s |
|---|--:|--:|--:|--:|--:|
| 600,000 | 2,267, in a slow spell | 44; 136 | 30% | 3 | 79 |
| 1.2M | 278 | 139; 3,720 | 41% | 1,652 | 185 |
| 2.4M | 11,501 | 9,250; 26,421 | 49% | 24,409 | 269 |

**The way into Kafka gives first,** at about six times the density. In the slowest 1%, nine tenths of the wait at 1.2M passed before the input was appended. At 2.4M the bare relay fell behind too, and the worker's part of a typical score was still 15 ms.

## What stands between each figure and its limit

| Figure | In the way | Shown by |
|---|---|---|
| Scores in 50 ms | Four trips through brokers whose hosts take a fifth to a half of their time. On such machines a bare relay misses it sevenfold. No run of this release had good ones. | The floor, and a score's parts |
| Alerts in twice the floor | One leader takes every writer's reports on one thread, and appends every frontier. Reports would have to be gathered for each lane first, or the leader be divided. | Its threads, above |
| A drain in 15 s | Its steps need that leader. The copying itself needs 2 s. | 15 s in the former run, and over 80 in this one |
| 80,000 requests a second | Each writer fetches and appends about 100 times a second. | [The beat](beat.md) |
| A third of Flink's cost | The writers alone need more than that allows. | [An event's budget](event-budget.md) |
