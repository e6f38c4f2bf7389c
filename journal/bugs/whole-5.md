# whole-5: a resized job forgot its shared tables' first loads

- **Found by** 600 new seeds of the simulated run that has everything, in seed 1000010144.
- **How it showed.** After a resize, all of Kafka went back to the job's creation. Input that came afterwards got a shared table's newest rows, where earlier ones were right. It was not run on a cluster.
- **Cause.** The fix of [reading-2](reading-2.md) stores the first loads in the logbook of the layout that made them. A later layout has the same table log but a logbook of its own, so its leader loaded the table anew into the empty log.
- **Fix.** A layout takes over the first loads of the one before it, and stores them too. Until it has read those, it begins no table.
- **Cost.** One small file for each resize.
- **Test.** `WholeRunTest.aResizedJobGoesBackToItsStart`, whose first seed failed before the fix.
