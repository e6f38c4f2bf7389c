# cargo-7: a null under an alias rejected the record

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** Null counted as a second value.
- **Fix.** It gives way to the value, in either order. See [the design](../json-loses-nothing.md).
- **Cost.** A small map for each object with aliases.
- **Test.** `FormerJsonTest`
