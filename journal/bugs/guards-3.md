# guards-3: `owners --history` ended the leader

- **Found by** the outside test of the guards.
- **How it showed.** With 100,000 bins of 8 owners each, the leader ran out of heap.
- **Cause.** The answer had no limit, and was held as objects and as text.
- **Fix.** Tenures are counted as they are read, against a limit that follows the heap. One history is made at a time, and `--bins` and `--stage` give it in parts.
- **Cost.** Some histories that just fitted are now refused whole.
- **Test.** `HistoriesTest`
