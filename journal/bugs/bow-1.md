# bow-1 to bow-4: the attempt at wake-1 to wake-3 bent and rejected other input

- **Found by** the outside test of cdc92842, which caused all four. No release has it.

| Id | How it showed |
|---|---|
| bow-1 | A deserializer that had the mapper parse its string read `"1 250 000"` as 1. |
| bow-2 | A 0.1.0 job's source took a field that its state could not read back, so the key's later inputs were rejected. |
| bow-3 | In a 0.1.0 job, `readTree` and `treeToValue` read `1e999` as infinity, and rounded a `BigDecimal`. |
| bow-4 | A 0.1.0 job's sink rejected a set of `Timestamp`s with nanoseconds and a pattern. |

- **Cause.** The mapper no longer checked for trailing text, and the sink had its own list of refusals.
- **Fix.** The commit's code is undone, so [wake-1](wake-1.md), [wake-2](wake-2.md) and [wake-3](wake-3.md) are open again. The finder saw none of the four on the code that is back.
- **Test.** `CustomDeserializerTest.aStringThatItHasParsedLosesNoTrailingText` guards bow-1. It was not run on that commit, and the other three have no test.

The three have since been ended in other ways, as their files say.
