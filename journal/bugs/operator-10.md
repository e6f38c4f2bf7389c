# operator-10: Two jobs that are created at once can share a store

**Open.**

- **Found by** reading the code, in the outside test of the operator's tools. It was not run on a cluster.
- **How it shows.** If two `create`s race for one store, the loser's waiting nodes still start on it, and the jobs overwrite each other's `logbook/` pages. Nodes do not notice a wrong `store-route` either.
- **Cause.** `JobCreation.ensure` writes the job's record before it claims the store, and nodes never check the claim.
- **What was tried.** No fix was tried.
- **Test.** `RacingCreationsTest.theNodesOfAJobThatLostTheRaceForItsStoreCannotOpenIt` is expected to fail. It shows that the loser can open the store, and starts no node.
