# backup-16: an offline savepoint took lanes' time back

- **Found by** the outside test of backups.
- **How it showed.** With two bridges of different lateness, a closed window got a second result.
- **Cause.** Every restored lane began at the time of the slowest.
- **Fix.** The savepoint has each lane's time. Each input begins at that of its own slowest lane, and a ferry then takes each lane to its keys' time before it copies anything.
- **Not chosen.** A lane cannot simply begin at its keys' latest time. It would report that as its frontier while earlier timers are still to fire.
- **Cost.** If a restore merges lanes whose times differed, a record from between those times is late.
- **Test.** `OfflineSavepointTest.eachInputGoesOnAtItsOwnTime`.
