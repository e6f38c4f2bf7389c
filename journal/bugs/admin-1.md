# admin-1: an upgrade that was given while a loss was open never ran

- **Found by** the outside test of the operator's tools.
- **How it showed.** A restored cluster's ledger lacked version 2. An `upgrade` before `accept-loss` was listed as version 2, while every lane ran the lost one.
- **Cause.** Versions are numbered by the cluster's ledger, and the acceptance restores only those beyond its count.
- **Fix.** No version is decided while every lane is held, as all are until that ledger is known to be whole. That covers the leader's own version for new rules.
- **Cost.** `upgrade` is also refused while other losses halt every lane, and is tried again while a new leader takes its first look.
- **Test.** `AcceptedLossTest.noUpgradeIsTakenWhileTheClustersLedgerMayLackOne`
