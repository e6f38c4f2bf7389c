# backup-15: an offline savepoint began a pending upgrade

- **Found by** the outside test of backups.
- **How it showed.** A version that was due in 49 minutes answered the first event after the restore.
- **Cause.** The savepoint named the newest version, whether or not it had begun.
- **Fix.** `OfflineCut` names the newest one that a lane has begun, or before which no lane has anything left to do. If one lane has begun it and another has earlier work left, the savepoint is refused.
- **Not chosen.** The lanes' times alone would drop an upgrade of an idle job, whose lanes need not reach its time.
- **Cost.** After an upgrade, an offline savepoint has to wait until the slowest bridge has reached its time.
- **Test.** `OfflineSavepointTest.anUpgradeIsInForceOnlyOnceItsTimeHasCome` and `anUpgradeThatOnlySomeLanesHaveBegunIsRefused`.
