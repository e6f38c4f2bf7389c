# leads-7: a new row at a reused offset counted as loaded first

- **Found by** reading the code, and then shown from outside.
- **How it showed.** After a loss in a keyed table, 50 events found rows that were written five seconds after them.
- **Cause.** No acceptance lowered `JobSpec.loadedBefore`.
- **Fix.** That offset is cut by the losses. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** None.
- **Test.** `ReuseTest.aNewRowIsNotLoadedFirst`.
