# inflow-1: a loaded table ended with replaced rows, if a key had two spellings

- **Found by** the outside test of clients and connectors.
- **How it showed.** A compacted topic had 100 rows under `{"id": 7}`, and their replacements and deletions under `{"id":7}`. A new job found the old row for 46 keys.
- **Cause.** A copy's lane goes by the key's bytes. All loaded rows share one millisecond, in which the join goes by lane, so the spelling in the higher lane won.
- **Fix.** A loaded row's copy has a `ChangePlace` too, and the join lets `Rivals` decide. That is the fix of [inflow-2](inflow-2.md), which has the cost.
- **Test.** `LoadedRowsTest.aKeysLaterSpellingReplacesTheEarlierOne`
