# backlog-7: A job with large state does not catch up after many faults

**Open, and not traced.**

- **Found by** `chaos --job operators --seed 9` at 7e1b9321, at its default 4,000 events/s on 16 cores. The simulator's tests ran beside it at a low priority during the faults, and for two thirds of the wait after them. Two earlier runs on starved cores did not resume in time either.
- **How it shows.** Two minutes after the twentieth fault, three of four workers were 120 to 154 s behind and losing ground, with threads about 80% busy. Steps waited for capacity. All 1,670,287 inputs were counted once in the end, and every output was right.
- **Cause.** Not known. [K1-16](K1-16.md) looked the same, so this may be a regression. The job has also gained lists, collected windows and an adopted sink, so it may simply ask for more than four threads can do. No earlier release was run beside it.
- **Test.** It has only that run.
