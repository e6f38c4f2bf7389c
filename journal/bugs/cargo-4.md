# cargo-4: upgrading Tidewater published a subclass's fields

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** The automatic version wrote each value by its own class.
- **Fix.** The sink stays as it was, and `status` names the fields, until the operator's upgrade. See [the design](../json-loses-nothing.md).
- **Cost.** One lookup for each such value.
- **Test.** `FormerJsonTest`
