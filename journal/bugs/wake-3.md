# wake-3: a field's own deserializer had every record rejected

- **Found by** the outside test of the fix to [elder-4](elder-4.md).
- **How it showed.** With a deserializer that calls `getCodec().readTree`, records were rejected for a `Trailing token`, in 0.3.0 too.
- **Cause.** The mapper looked for text after each value that it read, and so took the rest of the record for such text.
- **Fix.** From rules 4, only the reader of the whole document looks for it. Earlier input replays as it did.
- **Cost.** A deserializer that has the mapper parse a string of its own gets no check for trailing text there. Where a 0.1.0 job [keeps the old JSON](K1-9.md), as in its state, such a deserializer must still call `context.readTree`.
- **Test.** `CustomDeserializerTest`, whose `itReadsATree` failed before the fix.
