# change-2: `@Default` was ignored for values that 0.1.0 stored

- **Found by** the outside test of upgrades.
- **How it showed.** A migrated job answered `105 null` instead of `105 EUR`, and then stored the null.
- **Cause.** The reader of the old JSON knew nothing of `@Default`, and the check passed any field that may be null.
- **Fix.** From rules 6 that reader applies defaults at every depth, and makes a missing `Optional` empty. The check of upgrades and restores passes an added field with a default only under those rules, and now also if it is primitive.
- **Cost.** None. A null that was stored meanwhile stays.
- **Test.** `AddedFieldsTest`
