# connectors-2

**Found by** the outside test of the connectors. One wait of 8 s made a mirror's time leap an hour, for good. A mirror 3 s behind never kept its time (connectors-9).
While a follower was down, 9 s of records took one time (connectors-3). With records that have no stamp, time never began (connectors-7).

**Cause.** The ferry took what it had not seen for what was not there. Its rest ran by the clock, it asked only for the replicated end, and 0 meant both a time and none.

**Fix.** A source is behind if its latest record did not come in time. Time then leaps only when every partition is proved to have had no record for 5 s (`Merge`). Proofs use
the leader's own end, and count only 5 s after an outage, when producers have tried again (`Drainage`). Every record has a time of at least 1.

**Cost.** Timers wait up to 5 s after a slow record that nothing follows. Records beside an idle partition wait up to 5 s more after an outage, after a transaction that stayed open for over a
second, and after a takeover or a move whose recorded time is over 5 s old.

**Tests.** `FerryTest`, on mirrors, a leader that returns or has not replicated, and records with no stamp.
