# vault-3: `key` showed a value that had expired

- **Found by** the outside test of the fixes to backups and brokers.
- **How it showed.** After an upgrade had shortened a time to live, the job read null and `key` showed the value.
- **Cause.** The fix of [console-2](console-2.md) read the state at the time 0.
- **Fix.** It reads at the bin's time.
- **Cost.** None.
- **Test.** `UpgradedStateTest.aValueIsNotShownOnceAShorterLifeHasEndedIt`

**Still open.** The script that found it still fails. An idle lane that waits for no others answers as of its last record, and no timer is due that would move its time. The question should have the lane ticked to the present. `KeyInspectorTest` has a case that is expected to fail.
