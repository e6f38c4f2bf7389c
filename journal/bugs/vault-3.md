# vault-3: `key` showed a value that had expired

- **Found by** the outside test of the fixes to backups and brokers.
- **How it showed.** After an upgrade had shortened a time to live, the job read null and `key` showed the value.
- **Cause.** The fix of [console-2](console-2.md) read the state at the time 0.
- **Fix.** It reads at the bin's time.
- **Cost.** None.
- **Test.** `UpgradedStateTest.aValueIsNotShownOnceAShorterLifeHasEndedIt`

That left an idle lane that waits for no others, which answered as of its last record. The question now has the lane ticked to the present, which costs one append (`KeyInspectorTest.anIdleLaneGivesNoAnswerFromBeforeTheQuestion`).
