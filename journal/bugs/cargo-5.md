# cargo-5: milliseconds before September 2001 were rejected

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** The automatic version took only 13 digits.
- **Fix.** Dates are read and written as before, until the operator's upgrade. See [the design](../json-loses-nothing.md).
- **Cost.** Such a job keeps logic-5 until then.
- **Test.** `FormerJsonTest`
