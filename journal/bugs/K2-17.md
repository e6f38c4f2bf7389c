# K2-17: Lost jars and recipes were not put back

- **Found by** a reading of the journal.
- **How it showed.** Nothing looked at `versions/` after a version had been loaded. With the fix, a running cluster put back all of that folder within 20 s, and restarted workers loaded it.
- **Cause.** The sweeps cover only lanes.
- **Fix.** Each node keeps a copy of the files that it has used, in its own folder and across restarts, and loads versions from there. It lists the store's folder every 15 s, reads it back at its start and every ten minutes, and puts back what is gone or wrong.
- **Cost.** A listing for each node of an upgraded job, and a second copy of each jar on its disk.
- **Test.** `VersionFilesTest`
