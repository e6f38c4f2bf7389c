# jobs-15: a missing primitive read as 0

- **Found by** the outside test of users' jobs.
- **How it showed.** A misspelled amount read as 0 beside an alias, a creator, a builder or a field of another name, and `[200]` as the byte -56.
- **Cause.** The check went by a class's fields, and gave up on any class that was not plain.
- **Fix.** It goes by the properties that Jackson sets, unwrapped ones too, and finds the field behind each. Arrays of bytes and booleans are checked one by one. It applies from rules 4.
- **Cost.** Input that left out such a property on purpose is now rejected. The old check stays for replays.
- **Test.** `JsonExactlyTest`
