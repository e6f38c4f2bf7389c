# elder-3: `status` said that fields are reset which are kept

- **Found by** the outside test of 0.1.0 jobs.
- **How it showed.** `status` said "each read resets" of two fields behind one property, and of a field that a setter works out. It did not name a `@JsonIgnore` field or that of a list's subclass, although the manual promised every class.
- **Cause.** `JsonFlaws` only counts fields against properties, and does not inspect containers.
- **Fix.** The problem says "may reset", and what to do with a field that a setter restores. The manual lists what the check misses.
- **Cost.** The check is unchanged, so those fields are still reset with no problem in `status`. That is part of [K1-9](K1-9.md).
- **Test.** `ResetFieldsTest`
