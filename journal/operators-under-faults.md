# The library's operators under faults

**Problem.** The built-in join hung every worker after one kill, and neither the simulator nor `chaos` had noticed. Both ran jobs
whose cells are independent. The join trusts a count in one cell to match the entries in others, and a rehearsal showed it a cold entry as
absent. `JobTester` had no cold cells at all.

**Choice.** One job, `OperatorsJob`, has every operator and a bridge, and both tools run it. Adding the operators to the simulator's
existing job would have slowed every seed and changed what each means. It takes one seed in seven instead. `chaos` packs it into a jar, so
that the job's loader is under faults too, and pads its state so that it outgrows the workers' caches at the default rate.

The reference shares the operators' code. So these runs find what the engine does to an operator, and a wrong operator is left to
`OperatorsTest` and `DropRepeatsTest`.

| Run | Result |
|---|---|
| The simulator, on the engine without the fix | Three of the first six such seeds (12, 19 and 40) hung, which used up the three threads. |
| 5,000 such seeds with the fix: 91,080 faults, 53,140 takeovers, 3.4 million outputs | No wrong output. One seed did not settle. |
| `chaos --job operators`, 12 faults of as many kinds, 2,000 events a second | Passed, with 102,369 inputs and 426,290 outputs. |
| The same, with 40 faults of workers, their disks and the leader | Passed, with 445,873 inputs and 1,842,426 outputs. |
| The same, with four workers killed, one at a time | Passed. The longest wait for output was 9.9 s. |

The machine had two to four times as many runnable threads as processors, so the waits in those runs, of up to 70 s, measure little.
The operators and the engine needed no further fix. Two failures were the tests' own:

- **Seed 19332 did not settle in 90 s.** It looked like an owner that would not release a bin. The story showed it sending all along, at
  the 190 records a second that a log with batches of three can take, while one key's join made 21,631 outputs in all. With a longer limit
  it passed. Such seeds keep their input and now get batches of at least 20.
- **`chaos` reported three bridged records as lost,** after all brokers had been killed. All 29,605 were in the log, unchanged. For 43, the
  receipt had another time than the record: Kafka answers a batch that is sent again with the batch's latest timestamp. The check now
  holds a bridged record to the time that it was sent with.

## Cold cells in `JobTester`

Only the second run is cold, so the first is what the two are compared against, and a call that is stopped and made again on one
instance shows any field that it left half changed. A worker tolerates code that catches the stop and returns, since it goes by a flag. The
tester fails it all the same, because the same code with a retry around it would spin on a worker. Stopping at every read would make
a join of n values cost n² reads, so past 32 cells only each power of two stops the call.
