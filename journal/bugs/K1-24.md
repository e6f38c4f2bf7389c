# K1-24: Identity hashes differ between processes

**Open.**

- **Found by** a reading of the manual and the journal.
- **How it shows.** A job that outputs the hash of a class, an array or a lambda, or iterates over a `HashMap` of them, stops as not deterministic after a move.
- **Cause.** The JVM draws them.
- **What was tried.** No fix yet. Enums and Protobuf messages ([clients-3](clients-3.md)) have fixed hashes.
- **Test.** `HostingTest.anObjectWithNoHashCodeOfItsOwnHashesAlikeInEveryLoad` is expected to fail.
