# cargo-3: a shared table whose keys can only be read rejected its readers

- **Found by** the outside test of the fixes to job code.
- **How it showed.** Every row counted as unreadable.
- **Cause.** The fix of [wire-3](wire-3.md) writes each key that has no `equals`.
- **Fix.** Such a key is known by the bytes that it came in.
- **Cost.** Looking up a new object of that class rejects the input.
- **Test.** `KeysOfTablesTest.aJobCanGoThroughRowsWhoseKeysItCanOnlyRead`
