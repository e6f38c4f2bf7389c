# storm-2: a power cut emptied a local cluster's jar

- **Found by** the outside test of power cuts.
- **How it showed.** After a cut soon after the first `up`, `job.jar` was empty, and `up` failed.
- **Cause.** The jar was copied with no sync. The configuration was synced, but its new name was not.
- **Fix.** Both go through `PrivateFiles`, which syncs the file and then its folder.
- **Cost.** Two syncs when a cluster is made.
- **Test.** `KeptJarTest`
