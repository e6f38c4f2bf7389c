# plain-4: a `Date` whose pattern ends in `X` rejected `+01:00`

- **Found by** the outside test of plain use. The fix of [feeds-2](feeds-2.md) had caused it.
- **How it showed.** `+00:00`, `+01:00` and `+0100`, which 0.3.0 read exactly, were rejected as "no Date".
- **Cause.** `SimpleDateFormat`'s `X` stops after the hours, and `DateTexts.fit` demanded the whole text, although zero minutes say nothing.
- **Fix.** After a single `X` has read an offset's hours, `:00` or `00` may be left. `+05:30` is still rejected, since it would be read as `+05`.
- **Cost.** None.
- **Tests.** In `JsonExactlyTest`, `anOffsetOfWholeHoursFitsASingleX` failed before the fix. `aSingleXDropsNothingElse` guards feeds-2.
