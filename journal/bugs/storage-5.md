# storage-5: A takeover with large cells filled the heap

- **Found by** the outside test of state and its storage.
- **How it showed.** With cells of 3 MB and a slow store, the successor ended with `OutOfMemoryError`.
- **Cause.** Up to 64 reads went at once, and each was charged only afterwards.
- **Fix.** `ColdReads` reserves twice a block's length before it reads it. Reads from the store have their own account, so that one that hangs stops no local read.
- **Cost.** Fewer large cells are read at once.
- **Test.** `ColdReadBoundsTest`
