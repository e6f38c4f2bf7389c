# wire-4: a shared table kept a row that was replaced or deleted under another spelling

- **Found by** the outside test of clients and formats.
- **How it showed.** Rows were written under JSON keys with one order of properties, and replaced or deleted under another. Lookups gave the old rows.
- **Cause.** The table keeps rows by their keys' bytes, and the job's map let the spelling with the greater bytes win.
- **Fix.** From rules 6, a key with two different rows rejects the inputs that read it, and `status` names both spellings.
- **Still open.** A deletion under another spelling deletes nothing, as in Kafka's compaction, and nothing reports that. We considered having the leader merge keys by the job's codec, and did not build it: the rows are shared by all versions of the job, so a key class that leaves out a property would delete rows that a later version tells apart.
- **Cost.** Each version of a table has its keys hashed once more.
- **Test.** `KeysOfTablesTest`
