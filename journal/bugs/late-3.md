# late-3: after an accepted loss, a later stage drops bridged input that Kafka never lost

**Open.** 0.3.0 has it too.

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** With `checkpoint-interval=5m`, a bridge's lane lost 50 copies that no checkpoint covered. Before `accept-loss`, 100 inputs came whose timestamps were a minute old.
  In two runs of two, the first stage counted 250 and the second 150, with no reject and no problem in `status`.
  It did not show with present timestamps, without the loss, or with the default interval on one worker.
- **Cause.** `Footing.uncopied` resets the bridge's time, and the home lane's time has gone back. A late record gets the time of the record before it.
  The exchange's frontier has passed that time, so `BinRunner.buffer` drops the record as a repeat.
- **Fix.** None has been tried, and no test of the project shows it yet.
