# cargo-6: a key with a null `Optional` was rejected

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** It was read back as empty, and so was not equal.
- **Fix.** `NullOptionals` compares the two part by part, with null as empty. A first fix only set the copy's fields to null, which cannot reach a record's own component, nor into sets, maps and arrays. See [the design](../json-loses-nothing.md).
- **Cost.** Reflection over a key that would have been rejected.
- **Test.** `FormerJsonTest`
