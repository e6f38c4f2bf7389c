# tools-2: A copy of a cluster's folder shared the original's store

- **Found by** the outside test of the operator's tools.
- **How it showed.** After a copy had been tried out, the original reported a loss, and then went on with the copy's state.
- **Cause.** The store knew only the job's id, which the copy has too.
- **Fix.** `StoreHome` notes in the store which folder holds the brokers, by the inode of its lock file. `up` and `node start` refuse another folder, unless the store lies inside it.
  A clone of the disk keeps the inode, so the note also has the machine's name, and a folder is refused while the noted one is still there. A copy of a folder that only an earlier release
  has run is told by its `cluster.json`, which still lists the original's nodes ([admin-2](admin-2.md)).
- **Cost.** A folder that is restored, moved to another file system, or whose machine is renamed needs `home/folder` deleted from an outside store.
- **Test.** `StoreHomeTest`

## Still open

A clone with the same path, on a machine with the same name, looks like the original after a reboot. Nor is a cluster checked that is started without `up`. That has no test.
A copy of a folder that only 0.3.0 has run passes where the original cannot be seen.
Two tests of `StoreHomeTest`, for the clone and for that copy, are expected to fail. A count of starts, in the folder and in the store, would tell a clone once the original has started again. It was not built.

## Ended

The store has [one holder](../restore-points.md#the-stores-holder), whatever the paths and host names (`ClonedClusterTest`). A clone that starts first still takes the store, and the original then finds its state in a restore point.
That fails once the clone has run for `input-retention`, or if the original never ran a release that takes points.

[A review](../replaced-tests.md) brought back the test of the distant copy. It is now refused, since its `cluster.json` names another path. One at the same path cannot be told from the original.

## Why the rest cannot be ended

Take two histories. In one, the cluster stops and starts again. In the other, its machines are cloned while it is down, and the clone starts. The programs that run read the same bytes in both, since the original does nothing.
So they do the same in both, and each choice fails one of them:

| Choice | What it breaks |
|---|---|
| Wait for an operator after every full stop | No cluster recovers from a power cut by itself. |
| Keep the state of every full stop for good | The store grows by up to a whole state with each stop, and deleted keys never leave it. |
| Keep that of some stops, such as the first or the last | The clone can be made at another stop, and can itself be restarted. It would pass the test, and cost every job up to a whole state. |
| Keep it for `input-retention` | Chosen. The original stops with a report, and never goes on with the clone's state. |

Notes of inodes and host names were the real attempt, and a clone has the same ones. `OpenRecoveryBugsTest.theOriginalKeepsItsStateHoweverLongACloneHasRun` shows the loss.
