# jobs-9: a JSON sink dropped a map's entry

- **Found by** the outside test of users' jobs.
- **How it showed.** Of the keys 2.5 and 2.50 one was written.
- **Cause.** Jackson sorts by copying to a `TreeMap`.
- **Fix.** Keys that compare as equal are ordered by their text (`WholeMaps`). It applies from rules 4.
- **Cost.** None.
- **Test.** `JsonExactlyTest.everyEntryOfAMapIsWritten`
