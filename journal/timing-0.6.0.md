# What the fixes of 0.6.0 cost

Each row has three runs of 0.5.0 (8f96d5ed) and three of the named commit, in turn, on a 32-core machine that ran nothing else. The figures are events per CPU-second, and every run's output was verified.

| Command | Commit | 0.5.0 | With the fixes | Medians |
|---|---|---|---|--:|
| `bench T1` | a13b7105 | 271,872; 282,639; 307,069 | 324,452; 284,786; 275,092 | 1.01x |
| `bench T1 --set param.partitioning=any` | 30602405 | 256,460; 250,389; 272,631 | 220,116; 213,998; 265,418 | **0.86x** |

With the default partitioning the new code was slower in all three pairs, by 14%, 15% and 3%. Its first run waited for the host's processors far more than the others did.
The cause has not been isolated. The suspect is 1bdd4157, the fix of [J-6](bugs/J-6.md), which keeps each waiting record's headers and timestamp and allocates for that.
A cheaper form would copy those bytes straight into the agenda.

Bridges, tables and Avro have not been timed. The fix of [wire-1](bugs/wire-1.md) is the likeliest to cost there.
