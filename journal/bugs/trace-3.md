# trace-3: A backlog of waiting records filled every worker's heap

- **Found by** the outside check of clients' records.
- **How it showed.** After an outage, workers ran out of heap on a source whose records wait for misplaced ones.
- **Cause.** Agendas spilled only when an entry was added. Pages that came back, when due or for reading ahead, were charged but made no room.
- **Fix.** Reading ahead stops once the budget is overdrawn by a quarter. Pages that are due make other bins' later entries spill.
- **Failed attempt.** An agenda that spilled its own later entries read them again and again, and events could seldom pass its timers.
- **Cost.** A backlog of very many bins writes and reads its pages more than once.
- **Test.** `AgendaTest.pagesThatComeBackKeepToTheBudgetToo`
