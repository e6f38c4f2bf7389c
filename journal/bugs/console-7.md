# console-7: a comment became part of a quoted value

- **Found by** the outside test of the guards and the console.
- **How it showed.** `"north" # was "south"` was read as one value.
- **Cause.** Any text that begins and ends with a quote counted as quoted.
- **Fix.** A value is refused if a comment's mark follows its first closing quote. Such a value is written with the other kind of quotes.
- **Cost.** None.
- **Test.** `ConfigFileTest.aCommentIsNeverTakenForPartOfAQuotedValue`

`"north","south"` is still read as `north","south`. The manual says that nothing is escaped, and a quoted JAAS login has quotes inside.
