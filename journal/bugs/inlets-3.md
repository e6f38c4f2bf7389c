# inlets-3: `verify` failed a right run with a very large bridged record

- **Found by** the outside test of large inputs.
- **How it showed.** An uncompressed record of 5,000,000 bytes in a bridged topic was rejected, as it should be. `verify` called its copy altered.
- **Cause.** A worker keeps no bytes of a compressed record that is too large, and the first bytes of any other. `verify` took all for compressed, which holds only for sources.
- **Fix.** Kafka's consumer does not show which it was, so any copy without a key stands for such a record. In a job of 0.1.0 any reject of that offset does. Those rejects are now also expected cut to 4 MiB.
- **Cost.** The bytes in such a reject are not compared with the original.
- **Tests.** `BridgeCheckTest.theFirstBytesOfARecordThatIsTooLargePassAsItsCopy` and `BridgeRejectsTest.aLargeRecordPassesWithWhatItsRejectKeeps` failed before the fix.
