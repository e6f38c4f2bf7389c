# J-23: a resize can start over

- **Open.** No result is wrong.
- **Found by** a reading of the manual.
- **How it shows.** A leader that is replaced while it divides the state leaves all of that work to the next. An input that breaks the job fails the resize.
- **Cause.** The division records no progress, and the two layouts judge such an input apart.
- **What was considered.** The leader could begin the resize again by itself. But it would have to list the cluster's topics first, as the command does, lest it take and later delete names that are not its own. No code was changed.
- **Test.** `OpenMoveBugsTest.aResizeOutlastsAnInputThatBreaksTheJob` is expected to fail.
