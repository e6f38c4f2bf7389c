# wire-4: a shared table kept a row that was replaced or deleted under another spelling

- **Found by** the outside test of clients and formats.
- **How it showed.** Rows were written under JSON keys with one order of properties, and replaced or deleted under another. Lookups gave the old rows.
- **Cause.** The table keeps rows by their keys' bytes, and the job's map let the spelling with the greater bytes win.
- **Fix.** With a JSON key codec, a record replaces or deletes the row whose key is the same JSON value (`JsonKeys`). Keys that are different values stay apart. If the job reads two of them as one and their rows differ, it rejects that key's readers from rules 6 on.
- **Not chosen.** Merging keys by the job's codec. The rows are shared by all versions of the job, so a key class that leaves out a property would delete rows that a later version tells apart.
- **The limit.** Compaction removes such a deletion in time, and keeps the row. The topic then has the same records as one in which the row was never deleted, so no fresh load can tell.
- **Cost.** The leader parses each JSON key once, and hashes all keys for each version that has a change.
- **Test.** `KeysOfTablesTest`
