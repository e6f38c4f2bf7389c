# What the fixes of 0.2.0 cost

They put work on the event's path: a mark around each call of job code, a longer digest and header, landmarks, and a lease on each sink.
A takeover also reads the exchanges' ends, and sends nothing until its replay has been compared. So 37ff8eb and 94cb35c ran
`bench L1,F1,T1 --seconds 10` in turn, three times, with a new seed for each run and files on tmpfs, on a 32-core AMD EPYC VM that ran nothing
else. Every output was right. *Wait* is the seconds that the processors waited for the host's.

| | 37ff8eb | 94cb35c |
|---|---|---|
| Wait | 3, 67, 19 | 6, 7, 4 |
| L1: scores' p99, ms | 16.5, 20.9, 15.2 | 13.8, 14.7, 14.7 |
| L1: the floor's p99 | 7.8, 8.3, 7.9 | 7.7, 7.6, 7.6 |
| L1: vehicle windows' p99 | 127, 123, 95 | **149, 144, 177** |
| L1: the engine's cores | 3.19, 3.43, 3.22 | 2.92, 3.05, 3.03 |
| F1: the lost keys' longest wait, s | 2.25, 2.15, 2.28 | 2.33, 2.06, 2.38 |
| F1: other keys' p99, over steady | 1.57, 1.59, 1.96 | **3.08, 2.25, 2.57** |
| F1: vehicle windows' p99 | 74, 2,130, 76 | 173, 383, 602 |
| T1: thousands of events per CPU-second | 455, 409, 400 | 427, 420, 422 |

The event's path costs no more that T1 can show. Windows are later, as expected without [forecasts](true-state.md#forecasts-went-too).

**Other keys suffer more in a takeover, in every run, and we have not traced why.** These runs compare many changes at once. The likely ones, by
reasoning:

- The [exchanges' ends](replay-check.md#exchanges) are read beside events, 4,096 records in each duty cycle and outside the scheduler.
- The [scheduler](one-scheduler.md) gives a replay 1 ms of each duty cycle, where it had 64 items.
- Searches for cold cells now run [more rehearsals](true-state.md).

They were [traced later](standbys.md#why-other-keys-suffered-more-in-020).

## T1 for 0.4.0

`bench T1` ran on 0.3.0 (83441dd) and 0.4.0 (1bc6c329) in turn, on a machine of 32 cores that ran nothing else, but whose host had other tenants. Every output was checked.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Thousands of events per CPU-second | 194, 375, 157 | 187, 180, 194 |

The medians are 4% apart, but the runs of 0.3.0 differ by over a factor of two. So this shows no cost, and cannot rule one out.

## A takeover in 0.4.0

`bench F1-peak --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (20195909) in turn, on the same kind of machine, with a directory as the store. Every output was checked.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Until `status` shows every bin running again, s | 0.76, 0.93, 0.74 | **3.93, 1.86, 3.44** |
| The lost keys' longest wait, s | 0.8, 3.2, 0.7 | 4.0, 2.0, 3.5 |
| Their p99 is under 50 ms again after, s | 7, 4, 1 | 6, 3, 20 |
| Scores' steady p99, ms | 34.3, 18.9, 14.0 | 19.5, 21.1, 23.3 |
| Other keys' p99, over steady | 1.13, 1.46, 1.84 | **5.21, 2.97, 3.76** |
| Of 1,152 bins, those without a warm standby at the kill | 172, 176, 0 | 512, 340, 586 |
| Seconds that the processors waited for the host's | 21, 29, 6 | 27, 22, 14 |

A takeover is two to five times as slow, in every run. In each, more bins had no warm standby when the worker was killed.
