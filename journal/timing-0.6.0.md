# What the fixes of 0.6.0 cost

Each row has three runs of 0.5.0 (8f96d5ed) and three of the named commit, in turn, on a 32-core machine that ran nothing else. The figures are events per CPU-second, and every run's output was verified.

| Command | Commit | 0.5.0 | With the fixes | Medians |
|---|---|---|---|--:|
| `bench T1` | a13b7105 | 271,872; 282,639; 307,069 | 324,452; 284,786; 275,092 | 1.01x |
| The same | 8aacd099 | 226,815; 309,420; 339,536 | 303,787; 303,321; 359,574 | 0.98x |
| The same, on a busy host | cb1621e3 | 158,448; 183,861; 229,739 | 191,724; 194,347; 386,568 | 1.06x |
| `bench T1 --set param.partitioning=any` | 30602405 | 256,460; 250,389; 272,631 | 220,116; 213,998; 265,418 | **0.86x** |
| The same | 62a7f267 | 184,720; 302,896; 283,372 | 264,556; 234,634; 239,427 | **0.84x** |
| The same, with envelopes of one byte | 91bb6e33 | 263,684; 282,056; 305,170 | 253,259; 235,539; 272,353 | **0.90x** |
| The same, with spare forwarders | 82400290 | 200,800; 271,611; 251,885 | 251,485; 248,831; 231,322 | 0.99x |
| The same | 5b5dccbd | 213,740; 254,568; 282,104 | 253,266; 233,966; 256,984 | 0.99x |

In the third to fifth rows, one run waited for the host's processors far more than the others did: the new code's first, and then twice the first of 0.5.0.

## Latency

`bench P1 --seconds 10 --extra-warm-up 10` ran three times each for 0.5.0 and 623d1123, in turn, with every output verified.

| | 0.5.0 | With the fixes |
|---|---|---|
| Steady p99 of scores, ms | 21.0; 20.7; 19.8 | 18.9; 24.2; 19.7 |
| Scores in the move, over steady | 1.24; 1.20; 1.29 | 1.24; 0.98; 1.13 |
| Alerts in the move, over steady | 1.28; 1.49; 1.40 | 1.51; 1.06; 1.26 |
| Fleets' windows in the move, over steady | **5.65**; 1.08; 1.11 | 0.18; **2.03**; 0.19 |

A move of three seconds may hold no closing of the windows, which explains their lowest ratios.

## The default partitioning

The suspect is 1bdd4157, the fix of [J-6](bugs/J-6.md), which keeps each waiting record's headers and timestamp. We first blamed its allocations. But `experiments/event-cost` with `-Dpartitioning=any` gave 731 ns an event for 0.5.0 and 747 ns with the fixes,
on a busy machine, and 736 ns once a record without headers no longer got a builder for them. A profile of T1's workers showed no new method that is hot for events.

What did differ is how much the workers wrote to their disks. T1's backlog waits in the bins' agendas, and each entry had grown by nine bytes. The usual envelope now takes one byte, as its timestamp is the entry's own time.
The row of 91bb6e33 shows that form. Its ranges overlap those before, so the gain is not proven, and the workers still wrote more: 2.6 to 3.0 GiB, against 0.6 to 2.1. Counted from the workers' launch, the medians were 98,677 and 97,337.
So the cause is not isolated.

Bridges, tables and Avro have not been timed. The fix of [wire-1](bugs/wire-1.md) is the likeliest to cost there.
