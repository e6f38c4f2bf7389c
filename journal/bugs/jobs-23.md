# jobs-23: a malformed `Locale` came back as the root locale

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** `Locale.of("en_US")` did. No cluster was used.
- **Cause.** It was stored as its language tag, and has none.
- **Fix.** A locale that its tag does not give back is rejected. It applies from rules 4.
- **Cost.** None.
- **Test.** `StoredExactlyTest.aLocaleNeedsALanguageTag`
