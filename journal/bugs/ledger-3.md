# ledger-3: the output of timers that ran early filled the heap

- **Found by** the outside check of the promises under faults.
- **How it showed.** A key had 2,000 timers for one millisecond, each with 150 kB of output, and got events while they fired. Its worker of 600m restarted or ended, and a good timer was recorded as stuck. 5,000 busy keys with one timer each did the same.
- **Cause.** An event runs its key's due timers early, and their output waits for its turn. No budget counted it, and it was freed only with its whole millisecond.
- **Fix.** That output counts against the agendas' budget, and is freed as it is produced. No timer runs early while the budget is overdrawn by a quarter. The event then waits for the bin's timers in their turn. No result changes.
- **Cost.** The bin's later events wait too. In the check's script, other keys waited up to 3.2 s, while the 300 MB were sent. With 5,000 keys they waited 4.2 s in one run and 15.5 s in another, both on an overloaded machine. No heap was filled.
- **Test.** `BinRunnerTest.theOutputOfTimersThatRunEarlyKeepsToTheBudget`

## Large records came back eight at a time

The same check suspected this from the code, and a unit test showed it. An agenda loaded eight pages in one step, and a page can hold a record of 4 MiB. A step now ends once it has read 128 KiB.
A bin still holds the one or two records whose turn has come, whatever their size. The test is `AgendaTest.recordsOfMegabytesComeBackOneAtATime`.
