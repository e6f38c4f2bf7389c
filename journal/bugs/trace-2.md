# trace-2: Moves and upgrades went by the leader's own clock

- **Found by** the outside check of the clients' record.
- **How it showed.** With that clock 90 s ahead, `move --at` cut 59 s early, and an upgrade began after 93 s.
- **Cause.** Only two of the leader's parts added the offset to the brokers' clocks.
- **Fix.** `AwakeClock`, which all of them use, adds it.
- **Cost.** None.
- **Test.** `MoveTest.aTimedMoveGoesByTheBrokersClock`
