# tools-2: A copy of a cluster's folder shared the original's store

- **Found by** the outside test of the operator's tools.
- **How it showed.** After a copy had been tried out, the original reported a loss, and then went on with the copy's state.
- **Cause.** The store knew only the job's id, which the copy has too.
- **Fix.** `StoreHome` notes in the store which folder holds the brokers, by the inode of its lock file. `up` and `node start` refuse another folder, unless the store lies inside it.
- **Cost.** A folder that is restored, or moved to another file system, needs `home/folder` deleted from an outside store. Not caught: a clone of the whole disk, a cluster that is started without `up`, and a copy that starts before the original has once run with this release. In the last case the original is refused.
- **Test.** `StoreHomeTest`

## Still open

A clone of the whole disk has the same inodes, so it passes for the original and shares its store. No fix was tried.

`StoreHomeTest.aCloneOfTheWholeDiskIsRefusedToo` is expected to fail.
A hard link stands in for the clone.
