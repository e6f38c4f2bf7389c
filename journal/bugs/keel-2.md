# keel-2: after a short leap, `set-time-back` answered input from stale tables

- **Found by** an outside test that read the code of earlier fixes.
- **How it showed.** All clocks were 45 s ahead for 50 s. After `set-time-back`, over 40 inputs got a second answer with an older row, from a shared table and from a keyed one. New input had stale rows for about 10 s more.
- **Cause.** Both kinds of table took a change for one from the leap only if its timestamp was well in the future when it was read again. A short leap has timestamps at every distance from the present. Those near it kept their times, which lay after the leap's input. A keyed table also missed the changes from before a quiet source's first record of the leap, and the restore point could be from the leap's first seconds.
- **Fix.** The command works out once when the leap's input will count (`LeapTrace`), and records that. Every reader of the table log keeps the leap's updates, and has them count by then (`Placing`). A keyed table's bridge knows the leap's changes by their offsets. A restore point from about that time is taken only if no other will do. See [tables after a leap](../tables-after-a-leap.md).
- **First attempt.** Only the command itself recorded the leap, so an `accept-loss` that finished it gave stale rows still. And a keyed table took every change since the command for one from the leap.
- **Cost.** Format 6 has a few more fields. The command asks for a few dozen batches of each source lane, and for the ends of each keyed table's partitions. After a short leap, a change that was made between the mending of the clocks and the job's going back can count from the leap's end.
- **What it leaves.** Two edges show in the simulator, after a leap of 45 s.
  If all sources were silent for that long, a shared table with a delay of 30 s gives the first input after the command a row that is 44 s too old. A delay of 5 s is safe.
  If the job can go back only to a restore point from the leap's end, a keyed table gives an input of the leap an older row than it had.
- **Test.** `TablesAfterLeapTest`. Its cases `andWithALongerOne` and `andFromOneAtItsEnd` show the edges, and are expected to fail.
