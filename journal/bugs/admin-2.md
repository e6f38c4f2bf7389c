# admin-2: An upgrade that was tried out on a copy took the original's store

- **Found by** the outside test of the operator's tools.
- **How it showed.** The copy of a 0.3.0 folder ran, the original was refused, and it then went on with the copy's state.
- **Cause.** 0.3.0 left no [note](tools-2.md) in the store, so the first folder to start took it.
- **Fix.** Before any node of such a folder starts, `StoreHome` looks at where `cluster.json` says that they last ran. It refuses if another cluster with the same store is there.
- **Cost.** None. A copy on another machine is not caught until the original has once run with this release.
- **Test.** `StoreHomeTest.aCopyOfAFolderThatOnlyAnEarlierReleaseRanIsRefusedWhileTheOriginalIsThere`
