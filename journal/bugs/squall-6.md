# squall-6: undoing a resize ended every coordinator if a stage had been added since

- **Found by** the outside test that checks clients' records under a storm of faults.
- **How it showed.** After a resize, an upgrade with a new `keyBy`, a loss from before the resize and `accept-loss`, each coordinator that came to lead ended with a `NullPointerException`.
- **Cause.** The former layout's ledger still has the takeover's pause until the acceptance ends. The leader ordered it for every lane, but it has no time for the added stage.
- **Fix.** A pause is ordered only in the stages that it covers. All lanes are halted meanwhile.
- **Cost.** None.
- **Test.** `ChangeOfLeaderTest.aPauseFromBeforeAStageLeavesThatAlone`. The simulator cannot resize a job that is to gain stages.
