# inlets-5: JSON bent some texts into numbers, nulls and times

- **Found by** the outside test of codecs.
- **How it showed.** `"null"` was read as a null number or `Boolean`, and `"1d"` as the `double` 1.0. With a `pattern`, 02:30 on the night that Berlin's clocks skip it was read as 03:30.
- **Cause.** Jackson's coercions, Java's syntax for literals, and the way that `java.time` resolves a gap.
- **Fix.** From rules 4, `ExactInput` and `Times` reject these, and a blank text for a number. A number in quotes and a time with an offset are read as before.
- **Cost.** A source that writes `"null"` for a missing number needs a `String` field. Boxed and big numbers pass through one more check.
- **Test.** `JsonTextsTest` failed for each of the three before the fix.
