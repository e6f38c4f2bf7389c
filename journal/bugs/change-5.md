# change-5: a takeover with the store away stopped all output

- **Found by** the outside test of resizes and upgrades.
- **How it showed.** The store went away while the new layout caught up. The takeover was decided all the same, and nothing was sent until the store was back.
- **Cause.** The decision stops the former layout for good, and takes effect only once the store has it.
- **Fix.** Neither a rehearsal nor a pause succeeds until the store has answered a read.
- **What remains.** A store that fails in the moment after that read, or that takes no writes, still holds the output up. `status` says so after three seconds.
- **Cost.** The read runs beside the other checks of a pause.
- **Test.** `ResizeProgressTest.outputGoesOnIfTheStoreIsAwayAtTheTakeoverAndTheStatusSaysWhy`.
