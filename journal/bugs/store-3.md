# store-3: A moved folder was refused, against the manual

- **Found by** the outside test of the fixes to the store.
- **How it showed.** After `down` and `mv`, `up` said that its store had changed.
- **Cause.** The job's record has the store's whole path. The manual's new sentence left out the step that the error names.
- **Fix.** The manual has it.
- **Cost.** None.
- **Test.** None. The product is unchanged.
