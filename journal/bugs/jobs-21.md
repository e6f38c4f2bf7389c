# jobs-21: a record's constructor changed its value at each read

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** One that scales its value gave 10,000 for a stored 100. No cluster was used.
- **Cause.** Java makes a record only through its constructor.
- **Fix.** Each value is read back and written again before it is stored, and rejected if the bytes differ. It applies from rules 4.
- **Cost.** A put of `json` state, and a value between stages, takes two writes and a read. That was not timed.
- **Test.** `StoredExactlyTest.aConstructorThatChangesStoredValuesIsRefused`
