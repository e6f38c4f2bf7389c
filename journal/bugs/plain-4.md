# plain-4: a `Date` whose pattern ends in `X` rejects `+01:00`

- **Found by** the outside test of plain use. The fix of [feeds-2](feeds-2.md) causes it.
- **How it shows.** `+00:00`, `+01:00` and `+0100`, which were read exactly, are rejected as "no Date".
- **Cause.** `SimpleDateFormat`'s `X` stops after the hours, and `DateTexts.fit` demands the whole text, although zero minutes say nothing.
- **Still open.** The changelog has the upgrade step. To reject `+05:30` there is right.
- **Test.** `JsonExactlyTest.anOffsetOfWholeHoursFitsASingleX` is expected to fail.
