# K2-17: Lost jars and recipes were not put back

- **Found by** a reading of the journal.
- **How it showed.** Nothing looked at `versions/` after a version had been loaded. With the fix, a running cluster put back all of that folder within 20 s, and restarted workers loaded it.
- **Cause.** The sweeps cover only lanes.
- **Fix.** Each node keeps an open copy of the files that it has used. It lists the folder every 15 s, reads it back every ten minutes, and puts back what is gone or wrong.
- **Cost.** A listing for each node of an upgraded job, and a second copy of each jar on its disk. The copies end with the process, so a file that is lost while all nodes are down has to come from a backup.
- **Test.** `VersionFilesTest`

## Still open

A jar or recipe that the store loses while all nodes are down is not put back, since their copies end with their processes. No fix was tried.

`VersionFilesTest.soDoesOneThatWasDownWhenTheFileWasLost` is expected to fail.
