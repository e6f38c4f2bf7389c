# wire-10: a window's result missed a keyed table's change of the same millisecond

- **Found by** the outside test of clients and formats.
- **How it showed.** Hourly results were joined with the tariff that had been replaced on that hour.
- **Cause.** Within a millisecond, a stage took all that went back to timers before all that went back to events, and a table's change is an event.
- **Fix.** From rules 6, a keyed table's changes come first in their millisecond, wherever the table is declared.
- **Failed attempt.** The reference at first took the tables from one version for all times, and the engine from the version in force. The simulator's upgrades showed the difference.
- **Cost.** In a job with keyed tables, a millisecond with records from several sources is arranged once more.
- **Test.** `KeyedRowsTest.aChangeComesBeforeAWindowsResultOfItsMillisecond`
