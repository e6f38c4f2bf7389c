# cargo-1: a key with a missing `Optional` lost its state

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** The field became empty, which `NON_NULL` writes, where null was left out.
- **Fix.** A job from before 0.6.0 keeps it null, and so does every reader of keys. See [the design](../json-loses-nothing.md).
- **Cost.** Such a job keeps logic-4.
- **Test.** `FormerJsonTest`
