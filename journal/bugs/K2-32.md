# K2-32: Nodes fail at start on a port that is taken

**Open.**

- **Found by** two runs of `chaos` and two of `bench`, on a shared machine.
- **How it shows.** A node could not bind its port, and the run failed.
- **Cause.** Not traced. One guess is that the ports lay in the range that the system gives to outgoing connections.
- **What was tried.** No fix was tried.
- **Test.** None yet. The failures were not reproduced. `LocalClusterTest.aFailedFirstStartLeavesNoProcessAndNoCluster` shows that `up` names a port that is taken beforehand.
