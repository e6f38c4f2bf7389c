# K2-5: The last copy of a file could be dropped

- **Found by** a reading of the journal.
- **How it showed.** In a test, a failed write or later spare files deleted the only copy of a checkpoint that the store had lost.
- **Cause.** The limit in bytes and a failed write did not ask whether the store was whole. And word that it was whole was dated on arrival, though its sweeps could be minutes old.
- **Fix.** A spare file goes only after sweeps that began later have found the store whole. The leader's notice carries their age.
- **Cost.** Spare files stay for up to two sweeps, and for as long as any lane is damaged, even on a full disk. `BackendTest`'s disks level off only with such notices, so it now sends them. A store that loses a file after that still loses the only copy.
- **Test.** `RepairTest`, `StoreHealthTest`
